#pragma once

#include <future>
#include <vector>

// A FLUSH waits for a statement that is under way on its unit, and the caller itself may be in the
// list of one. So each has a thread of its own.

namespace landfall {

/// Flushes Fortran's standard output, or gives up after a second.
void flush_fortran_log();

/// For a process that ends. Begins to flush libgfortran's standard units, and those of all files.
std::vector<std::future<void>> begin_last_fortran_flush();

}  // namespace landfall
