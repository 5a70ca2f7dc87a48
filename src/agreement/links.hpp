#pragma once

#include <functional>
#include <map>

#include "agreement/vote_message.hpp"
#include "transport/udp/channel.hpp"

namespace landfall {

/// The control thread's reliable channels, made as they are needed.
class Links {
 public:
  using Receiver = std::function<void(int node, Kind kind, VoteMessage paper)>;

  Links(const Node& node, Egress& egress, std::uint64_t first_number);

  void send(int node, Kind kind, const VoteMessage& paper, Time now);
  /// Calls `receiver` exactly once for each vote or decision.
  void receive(const Datagram& datagram, Time now, const Receiver& receiver);
  /// Sends what is due. With `hurry`, no acknowledgment waits for company.
  void poll(Time now, bool hurry);
  Time deadline() const { return next_poll_; }

  /// A node that has left our messages unanswered for `limit`, or -1.
  int silent_node(Duration limit) const;
  Unanswered longest_wait() const;
  /// The nodes that have yet to acknowledge something.
  std::vector<int> awaited() const;

 private:
  struct Message {
    Kind kind = Kind::vote;
    std::vector<std::byte> bytes;
  };

  struct Link {
    Channel<Message> channel;
    Queue<Message> backlog;
  };

  Link& link(int node);
  void transmit(Link& link, Time now);
  void schedule(const Link& link);

  const Node& node_;
  Egress& egress_;
  Counts& counts_;
  std::uint64_t first_number_;
  std::map<int, Link> links_;
  Time next_poll_ = kNever;
};

}  // namespace landfall
