#pragma once

#include <mpi.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <string>

#include "interpose.hpp"

namespace landfall::mpi {

/// Who ran a call, and why.
enum class Outcome : std::uint8_t {
  carried,
  chosen,         ///< LANDFALL_MPI_LEAVE
  too_small,      ///< LANDFALL_MPI_MIN_BLOCK
  inter,          ///< On an inter-communicator.
  without_team,   ///< See Teams::of.
  on_device,      ///< A member has a buffer in a GPU's memory.
  never_carried,  ///< One of the other collectives.
  point_to_point,
};

/// One call, as the report sees it.
struct Sample {
  using Clock = std::chrono::steady_clock;

  std::size_t function;  ///< In kCalls.
  Outcome outcome = Outcome::carried;
  bool counts = true;  ///< Only on one member, so that the job's total has a collective once.
  std::uint64_t sent_bytes = 0;
  Clock::time_point began = Clock::now();
};

/// The calls, bytes and time of each MPI function, for LANDFALL_MPI_REPORT.
class Report {
 public:
  /// The call has just ended.
  void add(const Sample& sample);

  /// Collective. The job's totals as lines of text, on rank 0.
  std::string text(MPI_Comm world) const;

 private:
  static constexpr std::size_t kOutcomes = static_cast<std::size_t>(Outcome::point_to_point) + 1;
  using Column = std::array<std::atomic<std::uint64_t>, kCalls.size() * kOutcomes>;

  Column calls_{};
  Column bytes_{};
  Column nanoseconds_{};
};

}  // namespace landfall::mpi
