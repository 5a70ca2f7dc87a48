#pragma once

#include <map>

#include "failure/node_lease.hpp"

namespace landfall {

/// Goes on probing a link that seems dead while a rank at either end is paused. The call's own
/// probes show nothing in that time, so its wait begins anew after each pause. But engines answer
/// each other, and if none of them was paused, no answer means that the link has stayed dead.
///
/// Times are on the job's clock.
class LinkTests {
 public:
  /// The first byte of a datagram. A probe is padded to full size.
  enum class Word : std::uint8_t { probe, answer };

  explicit LinkTests(const Node& node) : silence_(node.job.silence) {}

  /// Call with each beat. Returns the nodes to probe.
  std::vector<int> beat(const NodeLease& lease, bool may_probe);
  void on_answer(int node, Time now);
  std::optional<int> dead_link() const;

 private:
  struct Test {
    Time since;       ///< It has been probed without an answer from then on.
    Duration waited;  ///< The least that the call has, unless it has had an answer itself.
    bool has_met_pause = false;
    Time proof{};
    int beats = 0;
    int overdue_proofs = 0;
  };

  Duration silence_;
  std::map<int, Test> tests_;     ///< By node.
  std::map<int, Time> answered_;  ///< Likewise.
  Time last_beat_;
};

}  // namespace landfall
