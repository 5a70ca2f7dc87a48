#pragma once

#include <climits>
#include <map>
#include <set>

#include "shm/node.hpp"
#include "transport/emulation/emulated_link.hpp"
#include "transport/udp/fetched_payloads.hpp"
#include "transport/udp/mtu_search.hpp"
#include "transport/udp/probe_budget.hpp"
#include "transport/udp/routes.hpp"

namespace landfall {

/// The way out of one socket: stamps each datagram, fits it to its path, and seals it. The owner
/// sends pending(), then calls clear().
class Egress {
 public:
  /// `self` is a node, or with kRankSocket a rank. So are its peers.
  Egress(const Node& node, int self, int thread, Counts& counts, const Uplink& uplink);

  /// Sets the time of the sends that follow, and makes pending what was delayed until then.
  void begin(Time now);
  /// `payload` must last until clear(). No packet exceeds `most_mtu`, whatever the path may take.
  /// What belongs to no connection, such as a heartbeat, leaves on every rail. All else takes the
  /// route in its header.
  void send(int peer, const Header& header, Bytes payload = {}, int most_mtu = INT_MAX);
  /// Sends `payload` in datagrams of `cut` bytes, whose numbers and offsets go on from `header`.
  void send_run(int peer, const Header& header, Bytes payload, std::size_t cut);
  /// Sends a lost piece, or what is left of it `from` that byte on, and returns up to which byte.
  /// The pacer gets fragments one by one, since a short queue drops most of a burst at any rate.
  std::size_t resend(int peer, const Header& header, Bytes payload, std::size_t from);
  /// A copy that lasts until clear().
  Bytes keep(Bytes bytes) { return link_.keep(bytes); }
  /// The same of `pieces` that have one reader, in a row. Empty if that fails.
  std::optional<Bytes> fetch(std::span<const Piece> pieces) { return fetched_.add(pieces); }
  /// `rooms` must be free until clear().
  void fetch_into(std::span<TrainRoom> rooms) { fetched_.borrow(rooms); }

  /// What new pieces for `peer` should be cut to. Larger ones travel in fragments.
  std::size_t max_payload(int peer) const { return landfall::max_payload(limit(peer).mtu); }
  void on_black_hole(int peer, const BlackHole& hole, Duration round_trip) {
    if (!is_on_fabric()) mtus_.on_black_hole(node_of(peer), hole, round_trip, now_, pacer_);
  }
  bool is_on_fabric() const { return fabric_mtu_ != 0; }
  /// Of a fabric: what goes to `peer` must fit inside a datagram that every path takes.
  void set_detour(int peer, bool has_detour) {
    if (has_detour) {
      detours_.insert(peer);
    } else {
      detours_.erase(peer);
    }
  }
  bool has_detour(int peer) const { return detours_.contains(peer); }
  bool has_detours() const { return !detours_.empty(); }
  bool may_be_waiting(int peer) const { return !node_.status.misses_no_vote[node_of(peer)].load(); }
  bool is_at_standstill() const { return node_.status.is_at_standstill.load(); }
  bool loses_heartbeats(int peer) const {
    return node_.status.loses_heartbeats[node_of(peer)].load();
  }
  /// Whether `peer` must be spared most full probes.
  bool spares(int peer) const {
    return node_.status.is_spared[node_of(peer)].load(std::memory_order_relaxed);
  }
  LinkMeter& meter() { return meter_; }
  /// What every path must take in one datagram.
  std::size_t sure_payload() const {
    return kSmallestMtu - kIpAndUdpHeaders - extra_header_bytes(node_.job) - sizeof(Header);
  }
  Routes& routes(int peer);
  /// The next after `peer`, in a circle, of all that it has sent to.
  std::optional<int> known_peer_after(int peer) const;
  Pacer& pacer() { return pacer_; }
  Random& random() { return random_; }
  ProbeBudget& probes() { return probes_; }
  int node_of(int peer) const {
    return thread_ == kRankSocket ? node_.job.places[peer].node : peer;
  }

  std::span<const Outgoing> pending() const { return link_.pending(); }
  void clear() {
    link_.clear();
    fetched_.clear();
  }
  /// Makes pending all that the network profile still delays.
  void release_delayed() { link_.begin(kNever - Duration(1)); }
  /// When the next delayed datagram is due, or the pacer admits one that it has refused.
  Time deadline() const { return std::min(link_.deadline(), pacer_.deadline()); }

 private:
  /// With the MTU that would leave IPv4 as much payload.
  PathLimits::Limit limit(int peer, int most_mtu = INT_MAX) const {
    if (is_on_fabric()) {
      const auto inside = static_cast<int>(kIpAndUdpHeaders + sure_payload());
      return {has_detour(peer) ? std::min(inside, fabric_mtu_) : fabric_mtu_, true};
    }
    const PathLimits::Limit path = mtus_.limit(node_of(peer), now_, pacer_);
    return {std::min(path.mtu, most_mtu) - extra_header_bytes(node_.job), path.takes_trains};
  }
  Outgoing stamp(int peer, const Header& header, Bytes payload, bool takes_trains) const;
  void send_within(Outgoing& datagram, int mtu);
  void send_fragments(const Outgoing& whole, int mtu);
  void send_fragment(Outgoing whole, std::uint32_t crc, std::size_t offset, std::size_t size);
  /// Addresses it, and counts it `count` times.
  void stamp_whole(Outgoing& datagram, std::size_t count);
  void send_whole(Outgoing& datagram);

  const Node& node_;
  int self_;
  int thread_;
  int fabric_mtu_;
  Counts& counts_;
  LinkMeter meter_;
  EmulatedLink link_;
  FetchedPayloads fetched_;
  MtuSearch mtus_;
  Random random_;
  Pacer pacer_;
  ProbeBudget probes_;
  // What passes on a fabric says nothing of the rails, so nobody else sees these.
  Links fabric_links_ = {};
  LinkEvidence fabric_evidence_ = {};
  RailBalancer fabric_balancer_{fabric_links_, fabric_evidence_, 1, 0};
  std::map<int, RailBalancer> balancers_;  ///< By node.
  std::map<int, Routes> routes_;           ///< By peer.
  std::set<int> detours_;
  Time now_;
};

}  // namespace landfall
