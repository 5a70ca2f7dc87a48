#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <bit>

#include "shm/counts.hpp"
#include "shm/job_map.hpp"

namespace landfall {

/// Sorts the lengths of steps into classes that are at most 1/16 wide.
struct StepLengths {
  static constexpr int kFineBits = 4;
  static constexpr Duration kUnit{64};
  /// The last ends after about five hours.
  static constexpr std::size_t kClasses = 35 << kFineBits;

  static std::size_t class_of(Duration length) {
    const auto units = static_cast<std::uint64_t>(length / kUnit);
    const int shift = std::max<int>(std::bit_width(units), kFineBits + 1) - (kFineBits + 1);
    return std::min((shift << kFineBits) + (units >> shift), kClasses - 1);
  }
  static Duration middle_of(std::size_t index) {
    const int shift = std::max(static_cast<int>(index >> kFineBits), 1) - 1;
    const auto first = static_cast<std::int64_t>(index - (shift << kFineBits));
    return ((2 * first + 1) << shift) * kUnit / 2;
  }
};

/// A step that a rank has entered, and whose decision it lacks. A reader may get parts of two
/// steps, but not of one that lasts.
struct OpenStep {
  /// Only a step this old lists its members, since that takes time.
  static constexpr Duration kLasting = std::chrono::milliseconds(500);

  std::atomic<std::uint64_t> context;
  std::atomic<std::uint64_t> number;
  std::atomic<Time> since;
  std::atomic<std::uint8_t> operation;
  std::atomic<bool> all_entered;
  std::atomic<std::uint64_t> members_of;  ///< The context whose members are listed.
  std::array<std::atomic<std::uint64_t>, kMaxRanks / 64> members;
};

/// What a rank shows to `landfall status`. No protocol depends on it. Only the holder of the rank's
/// lock writes it.
struct alignas(kCacheLine) RankActivity {
  static constexpr std::size_t kOperations = 32;
  static constexpr std::size_t kOpenSteps = 8;
  /// Stands for 1 in `chances`.
  static constexpr std::uint64_t kCertain = 1 << 20;

  std::atomic<Time> changed_at;  ///< When it last began or ended a wait or ended a step.
  std::atomic<bool> is_waiting;
  std::atomic<bool> may_wait_elsewhere;  ///< As in MPI, which looks like work from here.
  std::atomic<pid_t> thread;             ///< That ended its last step, in its own PID namespace.
  Count waited_ns;
  Count tests;  ///< Of steps that were not yet decided.
  Count steps;
  Count shared_steps;  ///< Those of teams of two or more,
  Count came_last;     ///< in how many it came last,
  Count chances;       ///< and in how many it would among equals.
  std::array<Count, kOperations> steps_of;
  std::atomic<std::uint32_t> open_count;  ///< It may have more than `open` holds.
  std::array<OpenStep, kOpenSteps> open;
  std::array<std::array<std::atomic<std::uint32_t>, StepLengths::kClasses>, kOperations> lengths;
};

/// The last checkpoint that the node's ranks have confirmed or restored.
struct LastCheckpoint {
  std::atomic<std::uint64_t> step;
  std::atomic<Time> at;  ///< Zero if there is none.
};

}  // namespace landfall
