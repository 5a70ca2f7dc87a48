#pragma once

#include <array>

#include "base/remote_access.hpp"
#include "shm/bell.hpp"
#include "shm/job_map.hpp"

namespace landfall {

/// The accesses to a rank's exposed memory that its lanes have asked it to carry out. Each lane has
/// a ring of its own, so a paused rank blocks none. All zeroes is empty.
struct Errands {
  static constexpr std::size_t kSlots = 64;
  static_assert(kSlots >= kMaxLanes);

  struct LaneTotals {
    alignas(kCacheLine) std::atomic<std::uint64_t> asked;
    alignas(kCacheLine) std::atomic<std::uint64_t> answered;
  };

  static std::size_t slots_per_lane(const JobMap& job) { return kSlots / job.lanes; }
  static std::size_t slot_of(const JobMap& job, int lane, std::uint64_t number) {
    return lane * slots_per_lane(job) + number % slots_per_lane(job);
  }

  Bell owner_bell;
  std::array<LaneTotals, kMaxLanes> lanes;
  std::array<Errand, kSlots> errands;
  /// What is written, what was read, or an atomic's old value.
  alignas(4096) std::array<std::array<std::byte, Errand::kMostBytes>, kSlots> data;
};

}  // namespace landfall
