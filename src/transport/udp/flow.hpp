#pragma once

#include <map>

#include "transport/send_queue.hpp"
#include "transport/udp/channel.hpp"
#include "transport/udp/congestion.hpp"
#include "transport/udp/credit.hpp"
#include "transport/udp/piece.hpp"

namespace landfall {

/// What all the flows of one socket share.
struct FlowContext {
  Egress& egress;
  Regions& regions;
  Counts& counts;
  Credit credit;
  std::uint64_t first_number;
  CongestionWindow congestion = CongestionWindow();
  AccessTable accesses = {};
  std::vector<Piece> small_pieces = {};  ///< Paid for, and sent at the end of this flow's turn.
};

/// One socket's traffic with one other node: a channel, with the accesses that wait for it, its
/// credit, and the datagrams that a fence holds back on arrival.
class Flow {
 public:
  Flow(int node, FlowContext& shared);

  void enqueue(const Access& access);
  void receive(const Datagram& datagram, Time now);
  /// The socket's Credit has granted this peer more.
  void on_grant(Time now);

  bool has_unsent() const {
    return !queue_.empty() || !replies_.empty() || channel_.outbox.has_losses();
  }
  /// Sends resends, replies and a few trains. Returns how many bytes.
  std::size_t send(Time now);

  /// When poll() next has something to do.
  Time deadline() const;
  /// Sends the acknowledgment and the probe that are due.
  void poll(Time now);

  Unanswered unanswered(Time now) const {
    const Duration silence = waiting_ ? path().silence(now) : Duration{};
    return {silence == Duration{} ? Time{} : now - silence, channel_.node()};
  }
  const Path& path() const { return channel_.outbox.path(); }

 private:
  struct Held {
    Header header;
    std::vector<std::byte> payload;
  };

  void receive_ack(const Datagram& ack, Time now);
  bool receive_reply(const Datagram& reply);
  bool deliver(const Datagram& datagram);
  bool is_valid(const Datagram& request) const;
  void serve(const Datagram& request);
  void release_held();
  bool peer_is_starving() const;
  void send_owed_ack();

  std::size_t send_train(Time now);
  bool may_start_train();
  bool pay_for(const Piece& piece, Time now);
  void ask_for_credit(std::uint64_t cost, Time now);
  void launch_small_pieces(Time now);
  void launch(const Piece& piece, Time now);
  std::size_t emit(std::uint64_t number, const Piece& piece, Time now);
  std::uint64_t announce();
  bool has_credit(std::uint64_t cost) const;
  void set_waiting(bool waiting, Time now);

  std::array<CongestionWindow*, 2> windows() { return {&shared_.congestion, &congestion_}; }

  FlowContext& shared_;
  /// The shared window follows its best path, so it cannot see a queue in front of this peer alone.
  CongestionWindow congestion_;
  Channel<Piece> channel_;
  SendQueue queue_;
  Queue<Piece> replies_;
  std::map<std::uint64_t, Held> held_;
  bool waiting_ = false;

  std::size_t largest_piece_ = 0;  ///< What a full-size probe must match.
  std::uint64_t awaited_ = 0;      ///< Bytes of replies. They count in the asker's windows.

  // In units of credit.
  std::uint64_t queued_ = 0;
  std::uint64_t spent_ = 0;
  std::uint64_t in_flight_ = 0;
  std::uint64_t announced_ = 0;
  std::uint64_t granted_ = 0;
  std::uint64_t standing_;
  std::uint64_t peer_may_send_ = 0;  ///< The total that our last acknowledgment allowed.
};

}  // namespace landfall
