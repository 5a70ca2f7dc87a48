#pragma once

#include <map>
#include <memory_resource>
#include <vector>

#include "base/hash.hpp"
#include "base/network_profile.hpp"
#include "shm/node.hpp"
#include "transport/udp/pacer.hpp"
#include "transport/udp/probe_budget.hpp"
#include "transport/udp/queue_meter.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

struct Outgoing {
  Header header;
  Bytes payload;
  int node = 0;
  bool may_join_train = true;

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

  /// What new pieces for `peer` should be cut to. Larger ones travel in fragments.
  std::size_t max_payload(int peer) const { return landfall::max_payload(limit(peer).mtu); }
  /// Data keeps vanishing on the way to `peer`, which does answer small probes.
  void on_black_hole(int peer, std::size_t payload_bytes, bool were_many, Duration round_trip);
  QueueMeter::WallStamp wall_stamp(Time time) const {
    return QueueMeter::wall_stamp(node_.status, time);
  }
  bool is_overloaded() const { return node_.status.is_overloaded.load(std::memory_order_relaxed); }
  Pacer& pacer() { return pacer_; }
  ProbeBudget& probes() { return probes_; }
  int node_of(int peer) const {
    return thread_ == kRankSocket ? node_.job.places[peer].node : peer;
  }

  std::span<const Outgoing> pending() const { return pending_; }
  void clear();
  /// When the next delayed datagram is due, or the pacer admits one that it has refused.
  Time deadline() const { return std::min(next_due(), pacer_.deadline()); }

 private:
  struct Delayed {
    Header header;
    std::vector<std::byte> payload;
    int node;
  };

  Time next_due() const { return delayed_.empty() ? kNever : delayed_.begin()->first; }
  PathLimits::Limit limit(int peer) const {
    return node_.status.paths.get(node_of(peer), node_.job.mtu, now_);
  }
  void send_fragments(Outgoing whole, int mtu);
  void send_whole(Outgoing datagram);
  void impair(const Outgoing& datagram);
  std::optional<Time> pass_rate_limit(const Outgoing& datagram);

  const Node& node_;
  int self_;
  int thread_;
  const Uplink& uplink_;
  Counts& counts_;
  Random random_;
  Pacer pacer_;
  ProbeBudget probes_;
  Time now_;
  std::vector<Outgoing> pending_;
  std::multimap<Time, Delayed> delayed_;
  std::pmr::monotonic_buffer_resource kept_;
};

}  // namespace landfall
