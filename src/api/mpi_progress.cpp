// What landfall/mpi_progress.h declares. That header needs an MPI's, which this library must not.

#include <unistd.h>

#include <utility>

#include "base/hash.hpp"
#include "base/program_threads.hpp"
#include "landfall/export.h"

extern "C" LANDFALL_API int lf_other_threads_are_parked() try {
  // One look takes the threads in turn, and could miss one that wakes another and then sleeps.
  thread_local std::optional<std::uint64_t> before;
  const std::optional<std::string> parked = landfall::parked_threads({gettid()});
  const auto now = parked ? std::optional(landfall::hash_text(*parked)) : std::nullopt;
  return std::exchange(before, now) == now && now ? 1 : 0;
} catch (const std::exception&) {
  return 0;
}
