#pragma once

#include <memory>
#include <mutex>

#include "collective/schedule.hpp"

namespace landfall {

/// The Schedules of a rank's last few all-to-alls, so that a call which comes again decides its
/// blocks' routes only once. Any thread may call. See journal/repeated-step.md.
class KeptSchedules {
 public:
  struct Entry {
    std::vector<std::byte> arguments;  ///< Empty if it is not to be kept.
    std::shared_ptr<const Membership> team;
    Schedule schedule;
  };

  /// A kept one that still fits the caller's memory, or a new one. Throws as Schedule does.
  std::unique_ptr<Entry> take(const std::shared_ptr<const Membership>& team,
                              const Exchange& exchange, NodeMemory& memory);
  /// Once its step is over.
  void keep(std::unique_ptr<Entry> entry);

 private:
  /// A model transposes there and back, in rows and in columns.
  static constexpr std::size_t kMost = 4;

  std::mutex mutex_;
  std::array<std::unique_ptr<Entry>, kMost> entries_;  ///< The latest first.
};

}  // namespace landfall
