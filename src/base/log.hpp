#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string>

namespace landfall {

template <class... Args>
std::string format_log_line(fmt::format_string<Args...> text, Args&&... args) {
  return "landfall: " + fmt::format(text, std::forward<Args>(args)...) + "\n";
}

/// Writes one line to stderr. Unlike fmt::print it does not throw if that is closed or full.
template <class... Args>
void log_line(fmt::format_string<Args...> text, Args&&... args) {
  std::fputs(format_log_line(text, std::forward<Args>(args)...).c_str(), stderr);
}

/// For a thread that must not wait, even if stderr is a pipe that nobody reads. Another thread
/// writes the line, which is lost if many are waiting already or the process ends first.
void log_without_waiting(std::string line);

}  // namespace landfall
