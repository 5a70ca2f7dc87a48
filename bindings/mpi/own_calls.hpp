#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

namespace landfall::mpi {

/// Counts the calls that are passed on to MPI, so that the FaultWatch can tell a rank that waits
/// there from one that computes.
struct OwnCalls {
  /// Such a call returns at once, and a loop of them is a wait.
  static constexpr bool is_poll(std::string_view name) {
    return name.starts_with("MPI_Test") || name.starts_with("MPI_Request_get_status") ||
           name == "MPI_Iprobe" || name == "MPI_Improbe" || name == "MPI_Win_test";
  }

  static inline std::atomic<std::uint64_t> begun = 0;
  static inline std::atomic<std::uint64_t> ended = 0;
  static inline std::atomic<bool> has_polled = false;
};

}  // namespace landfall::mpi
