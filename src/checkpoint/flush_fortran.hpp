#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

namespace landfall {

/// Flushes the units that were last written to, in each copy of libgfortran that the process has.
/// A flush of any other would drop what it has read ahead, or wait for a READ. Says what failed, if
/// output is lost.
std::optional<std::string> flush_fortran();

enum class BusyUnits { skip, await };

/// For a process that ends, on behalf of the thread `waiter`. Another may compute within a
/// statement for hours. Says whether it has skipped such a unit that holds earlier output.
bool flush_fortran_at_end(pid_t waiter, BusyUnits busy);

/// From here on, a flush also reports writes that failed before it.
void watch_fortran();

}  // namespace landfall
