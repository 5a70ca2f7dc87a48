#pragma once

#include <optional>
#include <string>

namespace landfall {

/// Flushes the units that were last written to, in each copy of libgfortran that the process has.
/// A flush of any other would drop what it has read ahead, or wait for a READ. Says what failed, if
/// output is lost.
std::optional<std::string> flush_fortran();

/// From here on, a flush also reports writes that failed before it.
void watch_fortran();

}  // namespace landfall
