#pragma once

#include <array>
#include <map>
#include <vector>

#include "base/time.hpp"
#include "shm/block_orders.hpp"

namespace landfall {

/// Finds out whether a rank's exchanges are faster with their blocks sent by reference. That saves
/// two passes through memory and costs system calls, so it depends on the machine and its load.
///
/// Most of the gain falls to the receivers, so only whole steps show it. Every rank tries both ways
/// in the same repetitions of an exchange, and then judges for itself. Ranks that judge differently
/// still work together. See journal/by-reference.md.
class SendingTrials {
 public:
  /// Whether the blocks of this order to write go by reference. All of one step go alike.
  bool on_write(const BlockOrder& order);
  /// An order to commit or cancel.
  void on_close(const BlockOrder& order);
  /// The time of the calls since the last.
  void date(Time now);

 private:
  /// An exchange is known by its send buffer, the length of its list, and this member's number.
  using Key = std::array<std::uint64_t, 4>;

  struct Record {
    std::uint64_t steps = 0;
    Duration by_reference{};  ///< In the trial that is under way.
    /// Its time over that of a copy, in the latest trials.
    std::array<double, 3> ratios = {};
    std::size_t trials = 0;

    bool prefers_reference() const;
  };

  struct OpenStep {
    std::uint64_t region;
    Key key;
    std::uint64_t number;  ///< Among the steps of its exchange, from 1.
    bool is_by_reference;
    Time began = kNever;
    bool is_committed = false;
  };

  void judge(const OpenStep& step, Duration time);

  std::map<Key, Record> records_;
  std::vector<OpenStep> open_;
};

}  // namespace landfall
