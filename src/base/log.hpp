#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace landfall {

/// Writes one line to stderr. Unlike fmt::print it does not throw if that is closed or full.
template <class... Args>
void log_line(fmt::format_string<Args...> text, Args&&... args) {
  const std::string line = "landfall: " + fmt::format(text, std::forward<Args>(args)...) + "\n";
  std::fputs(line.c_str(), stderr);
}

}  // namespace landfall
