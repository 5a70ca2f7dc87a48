#pragma once

#include <map>
#include <vector>

#include "shm/node.hpp"

namespace landfall {

/// Asks the other end of a dead link, by way of the other nodes, in which steps it waits. The
/// sender of a vote cannot tell whether the link has lost the vote or only its acknowledgment.
///
/// Questions and answers spread beside the heartbeats for as long as somebody asks. Without an
/// answer the vote counts as lost. Times are on the job's clock.
class Inquiries {
 public:
  explicit Inquiries(const Node& node) : node_(node) {}

  void ask(int node, Time now) { about(node).asked_at = now; }
  /// False if it is malformed.
  bool receive(Bytes message);
  bool ask_this_node() const { return inquiries_.contains(node_.index); }
  void answer(const StepFilter& open_steps, Time now);
  /// Shows the answers to the node's sockets, and returns the datagrams for its contacts.
  std::vector<std::vector<std::byte>> beat(Time now, std::size_t most_bytes);

 private:
  struct Inquiry {
    std::int64_t node = 0;
    Time asked_at{};
    Time answered_at{};
    StepFilter open_steps{};
  };

  Inquiry& about(int node) { return inquiries_.try_emplace(node, Inquiry{node}).first->second; }

  const Node& node_;
  std::map<int, Inquiry> inquiries_;
};

}  // namespace landfall
