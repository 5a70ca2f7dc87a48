#pragma once

#include "transport/transport.hpp"
#include "transport/udp/bottleneck.hpp"
#include "transport/udp/channel.hpp"

namespace landfall {

/// What a rank has learnt about the way to one node. It outlives the streams that take it.
struct Route {
  Route(std::uint64_t least_window, Duration ack_delay);

  Path path;
  Bottleneck bottleneck;
  Duration least_round_trip = Duration::max();  ///< In the network alone.
};

/// What all the streams of one rank share.
struct StreamParts {
  Egress& egress;
  Counts& counts;
  Bottleneck& uplink;
  std::uint64_t first_number;
  Duration ack_delay;          ///< A step that is over by then needs no acknowledgment at all.
  std::uint64_t promised = 0;  ///< Granted to all peers, and not yet received.
  std::uint64_t bursts = 0;
  Duration least_round_trip = Duration::max();  ///< Of all routes.
};

/// The blocks of one step between two ranks, in both directions.
///
/// A first flight leaves unasked, and the rest as the target grants it, which it does only through
/// an open window. Acknowledgments are late and few, since the step's commit makes them needless.
class Stream {
 public:
  Stream(WindowId id, int peer, StreamParts& parts, Route& route);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  int peer() const { return channel_.node(); }

  /// `first_flight` is how much of all that this stream carries needs no grant.
  void write(const Write& block, std::uint64_t first_flight);
  /// The peer has opened its window.
  void on_open(Time now);
  /// `arrived` is when the datagram reached the socket.
  void receive(const Datagram& datagram, Time arrived, Time now, Window& window);

  /// Whether send() has something to do, as soon as the congestion windows allow.
  bool has_unsent() const { return has_losses() || has_credit() || owes_request(); }
  bool has_losses() const { return channel_.outbox.has_losses(); }
  /// Sends resends and up to one burst. Returns how many bytes.
  std::size_t send(Time now);

  bool wants_grant() const { return wanted_ > std::max(granted_, received_); }
  /// Granted, and not yet received.
  std::uint64_t promised() const { return granted_ - std::min(granted_, received_); }
  void grant(std::uint64_t bytes, Time now);

  /// When poll() next has something to do.
  Time deadline() const;
  /// Sends the acknowledgment and the probe that are due.
  void poll(Time now);
  Duration silence(Time now) const {
    return waiting_ ? channel_.outbox.path().silence(now) : Duration{};
  }

  // The places in its endpoint's queues.
  bool in_rotation = false;
  bool in_grant_queue = false;

 private:
  /// A block, or the part of one that fills a datagram.
  struct Piece {
    Bytes bytes;
    std::uint64_t offset = 0;
    std::uint32_t source = 0;
    std::uint16_t most = 0;  ///< The size of the block's pieces.
    bool ends_block = true;
    std::uint64_t burst = 0;

    Piece front() const;
    std::uint64_t cost() const;
  };

  void receive_block(const Datagram& block, Time now, Window& window);
  void receive_ack(const Datagram& ack, Time arrived, Time now);
  void on_arrival(std::uint64_t burst);
  void send_owed_ack(Time now);

  bool has_credit() const;
  bool is_requesting() const { return !blocks_.empty() && !has_credit() && peer_knows_ <= spent_; }
  bool owes_request() const { return is_requesting() && announced_ <= spent_; }
  std::size_t send_burst(Time now);
  Piece take_piece();
  void emit(std::uint64_t number, const Piece& piece, std::uint8_t flags, Time now);
  void send_probe(Path::Probe probe, Time now);
  std::uint64_t announce();
  void update_waiting(Time now);

  Path& path() { return channel_.outbox.path(); }
  std::array<Bottleneck*, 2> bottlenecks() { return {&parts_.uplink, &route_.bottleneck}; }

  WindowId id_;
  StreamParts& parts_;
  Route& route_;
  Channel<Piece> channel_;
  bool peer_is_open_ = false;
  bool waiting_ = false;

  // Sending. Amounts are in units of credit, and totals only grow.
  Queue<Piece> blocks_;
  std::uint64_t total_ = 0;
  std::uint64_t spent_ = 0;
  std::uint64_t last_burst_ = 0;
  std::uint64_t announced_ = 0;
  std::uint64_t first_flight_ = 0;
  std::uint64_t credit_ = 0;
  std::uint64_t peer_knows_ = 0;  ///< The demand that it has confirmed, and so will grant.
  std::size_t largest_piece_ = 0;
  Time newest_busy_;

  // Receiving.
  std::uint64_t wanted_ = 0;
  std::uint64_t granted_ = 0;
  std::uint64_t received_ = 0;
  Time newest_arrival_;
};

}  // namespace landfall
