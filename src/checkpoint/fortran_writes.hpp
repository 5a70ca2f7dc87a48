#pragma once

#include <optional>
#include <span>
#include <string>

#include "checkpoint/fortran_units.hpp"

// libgfortran ignores most writes that fail, and goes on behind a hole. Neither IOSTAT nor its
// records show that afterwards, so its calls of write() are watched.

namespace landfall {

/// The image must stay loaded during the call.
void watch_writes(const FortranImage& image);

/// Describes a failure since the last call, unless it was mended, or its file was discarded.
/// An object that has libgfortran linked into it also writes on its own account, so there only
/// `units` count.
std::optional<std::string> take_failed_write(std::span<const WrittenUnit> units);

}  // namespace landfall
