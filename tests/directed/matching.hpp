#pragma once

#include <regex.h>

#include <stdexcept>
#include <string>

namespace landfall::directed {

/// `pattern` is an extended regular expression. GCC's <regex> gives warnings under the sanitizers.
inline bool begins_like(const std::string& text, const std::string& pattern) {
  regex_t compiled;
  if (regcomp(&compiled, ("^(" + pattern + ")").c_str(), REG_EXTENDED | REG_NOSUB) != 0)
    throw std::invalid_argument("'" + pattern + "' is no regular expression");
  const bool matches = regexec(&compiled, text.c_str(), 0, nullptr, 0) == 0;
  regfree(&compiled);
  return matches;
}

}  // namespace landfall::directed
