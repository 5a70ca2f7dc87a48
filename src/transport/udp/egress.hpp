#pragma once

#include <map>
#include <memory_resource>
#include <vector>

#include "base/hash.hpp"
#include "base/network_profile.hpp"
#include "shm/node.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

struct Outgoing {
  Header header;
  Bytes payload;
  int node = 0;

  std::size_t size() const { return sizeof header + payload.size(); }
};

/// A node's emulated link, which all its sockets share.
struct Uplink {
  NetworkProfile profile;
  std::uint64_t seed = 0;
};

/// The way out of one thread: seals each datagram, and delays, drops, copies or damages it as the
/// network profile says. The owner sends pending(), then calls clear().
class Egress {
 public:
  /// `self` is a node, or with kRankSocket a rank. So are those that it sends to.
  Egress(const Node& node, int self, int thread, Counts& counts, const Uplink& uplink);
  Egress(const Node& node, int thread, const Uplink& uplink)
      : Egress(node, node.index, thread, node.status.threads[thread].counts, uplink) {}

  /// Sets the time of the sends that follow, and makes pending what was delayed until then.
  void begin(Time now);
  /// `payload` must last until clear().
  void send(int node, const Header& header, Bytes payload = {});
  /// A copy that lasts until clear().
  Bytes keep(Bytes bytes);

  std::span<const Outgoing> pending() const { return pending_; }
  void clear();
  /// When the next delayed datagram is due.
  Time deadline() const { return delayed_.empty() ? kNever : delayed_.begin()->first; }

 private:
  struct Delayed {
    Header header;
    std::vector<std::byte> payload;
    int node;
  };

  void impair(const Outgoing& datagram);
  std::optional<Time> pass_rate_limit(const Outgoing& datagram);

  const Node& node_;
  int self_;
  int thread_;
  const Uplink& uplink_;
  Counts& counts_;
  Random random_;
  Time now_;
  std::vector<Outgoing> pending_;
  std::multimap<Time, Delayed> delayed_;
  std::pmr::monotonic_buffer_resource kept_;
};

}  // namespace landfall
