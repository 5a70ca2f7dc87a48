#pragma once

#include "transport/udp/tuning.hpp"

namespace landfall {

/// What a node tells another of the links from there. An acknowledgment has it as its address.
struct SpeedReport {
  enum Flag : std::uint16_t {
    kFresh = 1,      ///< It has carried something since the last report.
    kEndsTrial = 2,  ///< The last padding of a trial has just come by it.
    /// It has no queue, or under half that of the link with the most bytes. So its speed is only a
    /// lower bound.
    kHasRoom = 4,
    kIsTimely = 8,  ///< Its queue is shorter than that link's, or has been since the last report.
  };

  std::array<float, kMaxRails> speeds = {};  ///< In bytes a nanosecond.
  std::array<std::uint16_t, kMaxRails> flags = {};

  bool says(int rail, Flag flag) const { return (flags[rail] & flag) != 0; }
  bool is_empty() const { return std::ranges::max(flags) == 0; }
};

/// Measures the links from other nodes, together with the node's other sockets. A link's speed is
/// what it has delivered, over the time in which it had anything on its way. That does not depend
/// on how much the sender has given it. See journal/several-cards.md.
class SpeedMeter {
 public:
  struct Due {
    int peer;
    SpeedReport report;
  };

  explicit SpeedMeter(NodeStatus& status) : status_(status) {}

  /// Call for data and padding from `node`.
  void on_arrival(int node, const Header& header, Time arrived);
  /// Call at the end of each pass.
  std::vector<Due> take_reports();

 private:
  /// Datagrams that left together on one rail, and change the shared memory only once.
  struct Batch {
    int node = 0;
    int peer = 0;
    int rail = 0;
    std::uint32_t stamp = 0;
    Time first_arrived = {};
    Time last_arrived = {};
    std::uint64_t bytes = 0;
    bool ends_trial = false;
  };

  void count_batch();

  NodeStatus& status_;
  Batch batch_;
  std::vector<Due> due_;
};

}  // namespace landfall
