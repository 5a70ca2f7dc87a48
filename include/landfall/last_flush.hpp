// For the bindings, which end a process whose threads may be writing.
#pragma once

#include <atomic>
#include <chrono>

#include "landfall/export.h"

namespace landfall::detail {

/// Flushes C streams and Fortran units. It returns after `patience` even if a reader has stalled,
/// or a thread keeps a lock.
LANDFALL_API void flush_within(std::chrono::milliseconds patience) noexcept;

/// The same for Fortran units alone.
LANDFALL_API void flush_fortran_within(std::chrono::milliseconds patience) noexcept;

/// The preload's Job is about to leave. A signal that has come after the program's own has left
/// does not cut the run short.
LANDFALL_API void note_preload_leaving() noexcept;

/// It needs no memory.
LANDFALL_API void flush_streams();

/// Also leaves each C stream locked by the caller, so that no other thread writes to it again.
LANDFALL_API void flush_and_keep_streams();

/// Whether OpenSHMEM ends this process after a fault. The preload then leaves that to it.
LANDFALL_API std::atomic<bool>& is_watched_as_a_pe() noexcept;

}  // namespace landfall::detail
