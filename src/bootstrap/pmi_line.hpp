#pragma once

#include <string>

#include "settings/units.hpp"

namespace landfall {

/// A line of the PMI wire protocol is `name=value` words. Empty if it has no such word.
inline std::string pmi_field(std::string_view line, const std::string& name) {
  for (const std::string_view word : split(line, ' ')) {
    if (word.starts_with(name + '=')) return std::string(word.substr(name.size() + 1));
  }
  return "";
}

}  // namespace landfall
