#pragma once

#include <functional>
#include <map>

#include "transport/udp/channel.hpp"

namespace landfall {

/// One socket's channels for small reliable messages, made as they are needed.
class Links {
 public:
  /// False if the message is malformed.
  using Receiver = std::function<bool(Bytes message)>;

  Links(Egress& egress, Counts& counts, std::uint64_t first_number);

  void send(int node, Bytes message, Time now);
  /// Calls `receiver` exactly once for each message.
  void receive(const Datagram& datagram, Time now, const Receiver& receiver);
  /// Sends what is due. With `hurry`, no acknowledgment waits for company.
  void poll(Time now, bool hurry);
  Time deadline() const { return next_poll_; }

  PathSilence longest_silence(Time now) const;
  /// The nodes that have yet to acknowledge something.
  std::vector<int> awaited() const;

 private:
  using Message = std::vector<std::byte>;

  struct Link {
    Channel<Message> channel;
    Queue<Message> backlog;
  };

  Link& link(int node);
  void transmit(Link& link, Time now);
  void schedule(const Link& link);

  Egress& egress_;
  Counts& counts_;
  std::uint64_t first_number_;
  std::map<int, Link> links_;
  Time next_poll_ = kNever;
};

}  // namespace landfall
