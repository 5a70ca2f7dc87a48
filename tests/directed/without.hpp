#pragma once

#include <cstdlib>
#include <string_view>

#include "../planted/bugs.hpp"

namespace landfall::directed {

/// Whether this part of the protocol is left out: see parts.cmake.
inline bool lacks(std::string_view part) {
  static const char* const kName = std::getenv("WITHOUT");
  return kName != nullptr && part == kName;
}

}  // namespace landfall::directed
