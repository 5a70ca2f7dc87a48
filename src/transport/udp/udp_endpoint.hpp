#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "transport/udp/ingress.hpp"
#include "transport/udp/queue_meter.hpp"
#include "transport/udp/step_traffic.hpp"
#include "transport/udp/transit.hpp"

namespace landfall {

/// The protocol of one socket: a lane's, a rank's or the control thread's. It owns no socket,
/// thread or clock.
///
/// A driver repeats: begin(), receive() for each datagram that has come, any calls of Transport,
/// finish(), and then it sends and clears egress().
class UdpEndpoint final : public Transport, private PieceHandler {
 public:
  struct Config {
    int self = 0;                    ///< A node or, with kRankSocket, a rank. So are its peers.
    int thread = 0;                  ///< A lane, kControl or kRankSocket.
    std::uint64_t first_number = 0;  ///< The same throughout the job.
    LocalHeaps* heaps = nullptr;     ///< Without them it serves no one-sided calls.
    /// Takes a peer's message. False if it is malformed.
    std::function<bool(int peer, Bytes message)> on_message = {};
    StakeOf stake_of = {};
    std::function<void(int peer, Bytes payload)> on_detour = {};
  };

  UdpEndpoint(const Node& node, Counts& counts, const Uplink& uplink, Config config);

  void post(const Access& access) override { connection(access.node).post(access); }
  Queue<AccessId>& completions() override { return socket_.accesses.completions(); }
  void open(RegionId id, int target, int targets, Region& region) override;
  void write(RegionId id, const Block& block) override;
  void close(RegionId id, int target, Closing closing) override;
  BlocksOut blocks_out(RegionId id) const override { return steps_.at(id).blocks_out(); }
  void send(int peer, Bytes message, LinkNeed need) override;
  void send(int peer, Bytes message) { send(peer, message, LinkNeed::always); }

  void begin(Time now);
  /// `waited` is how long the datagram lay in the socket.
  void receive(Bytes bytes, Duration waited);
  // The two halves of that, for an owner that takes heartbeats and alarms itself.
  std::optional<Datagram> check(Bytes bytes) {
    std::optional<Datagram> datagram = ingress_.open(bytes);
    if (datagram && datagram->header.kind == Kind::heartbeat) on_heard(datagram->header);
    return datagram;
  }
  void receive(const Datagram& datagram, Duration waited = {});
  /// In place of all these, once the node has halted. The verdict waits for what is in a queue, and
  /// only the datagrams ahead of that show the queue.
  void measure(Bytes bytes, Time arrived);
  /// Only measure() and close() will follow. So close() need not search thousands of steps for what
  /// would still be sent.
  void retire() { is_retired_ = true; }
  /// True if the pass found work, so that another should follow at once. In a `hurry`, no
  /// acknowledgment waits.
  bool finish(bool hurry = false);

  Egress& egress() { return egress_; }
  Time now() const { return socket_.now; }
  Time deadline() const;
  /// Whether finish() may read a block for a second time.
  bool may_resend() const { return socket_.has_losses; }
  /// Whether a probe is out, whose answer may call for a resend.
  bool awaits_answer() const { return socket_.probing != 0; }
  bool is_lossy() const { return socket_.is_lossy(); }
  bool is_link_bound() const { return socket_.link.window.is_link_bound(); }
  std::size_t open_regions() const { return open_regions_; }
  /// For how long arrivals may gather unread at little cost. Zero unless the network is the limit.
  Duration longest_nap() const { return longest_nap_; }
  /// Other threads will use its core while it waits for a peer.
  void share_core() { socket_.shares_core = true; }
  /// `node` is the peer here. A wait only for messages that are spent does not count.
  Unanswered longest_wait() const;
  /// Tells the control thread of peers that have long been silent, and of overdue votes.
  void show_delays() const;
  /// The peers that have yet to acknowledge something.
  std::vector<int> awaited() const;

 private:
  /// The train of blocks that is being received. Its first datagram goes through the whole
  /// protocol. Those that follow only land, and are accounted for together.
  struct ArrivingTrain {
    Connection* from = nullptr;   ///< Null if there is none.
    StepTraffic* step = nullptr;  ///< It is open.
    Header first = {};
    std::uint64_t cost = 0;  ///< Of the followers.
  };

  bool follows(const Datagram& datagram) const;
  void end_train();
  void measure(const Header& header, Time arrived);
  bool has_step(RegionId id) const override { return steps_.contains(id); }
  bool is_unawaited(RegionId id) const override {
    return has_step(id) && steps_.at(id).is_unawaited();
  }
  bool is_valid(Connection& from, const Datagram& piece) override;
  void serve(Connection& from, const Datagram& piece) override;

  Connection& connection(int peer);
  LeastTime& least_round_trip(const Connection& to) const;
  bool may_keep(std::size_t bytes);
  StepTraffic& step(RegionId id);
  void attend(RegionId id, StepTraffic& step);
  void review_inflow();
  void review_nap();
  bool grant();
  void poll(bool hurry);
  bool take_turns();
  void put_longest_refused_first();
  void put_half_resent_first();
  void probe_stalls();
  void on_heard(const Header& header);
  void seek_routes();

  const Node& node_;
  Config config_;
  Egress egress_;
  Ingress ingress_;
  QueueMeter queue_meter_;
  SpeedMeter speed_meter_{node_.status};
  SocketState socket_;

  std::vector<std::unique_ptr<Connection>> connections_;  ///< In the order of the deadlines.
  std::vector<Connection*> by_peer_;                      ///< Null until it is needed.
  std::unordered_map<RegionId, StepTraffic> steps_;
  ArrivingTrain train_;
  std::size_t may_keep_bytes_ = 0;
  std::vector<StepTraffic*> attended_;
  std::size_t open_regions_ = 0;

  std::vector<Connection*> refused_;  ///< Those in the rotation that wait for the uplink's window.
  Stall credit_stall_;
  Time stall_probe_at_ = kNever;
  Time seek_at_;
  int sought_peer_ = 0;

  Transit transit_;
  std::uint64_t in_transit_ = 0;
  Duration longest_nap_{};
  Outflow::Share outflow_;
  std::uint64_t unreported_bytes_ = 0;  ///< To the node's Inflow.
  bool has_joined_inflow_ = false;
  bool is_queued_ = false;
  bool has_received_ = false;
  bool has_worked_ = false;
  bool is_retired_ = false;
};

}  // namespace landfall
