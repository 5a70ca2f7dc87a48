#pragma once

#include "shm/node.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// The sending side of one lane: hands its ranks' work requests to the transports, and tells each
/// rank when they have completed.
class Origin {
 public:
  Origin(const Node& node, int lane, HeapTransport& within_node, HeapTransport& between_nodes);

  /// True if there were any.
  bool post_requests();
  void report_completions();

 private:
  /// The transports know the lane's ranks as senders 0, 1, and so on.
  const LocalRank& rank_of(std::size_t sender) const {
    return node_.ranks[sender * node_.job.lanes + lane_];
  }
  void post(AccessId id);

  const Node& node_;
  int lane_;
  HeapTransport& within_node_;
  HeapTransport& between_nodes_;
  std::vector<bool> has_news_;  ///< By sender.
};

}  // namespace landfall
