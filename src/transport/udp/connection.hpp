#pragma once

#include <map>

#include "transport/send_queue.hpp"
#include "transport/udp/ack_timers.hpp"
#include "transport/udp/allowance.hpp"
#include "transport/udp/block_queue.hpp"
#include "transport/udp/credit.hpp"
#include "transport/udp/egress.hpp"
#include "transport/udp/outbox.hpp"
#include "transport/udp/port_share.hpp"
#include "transport/udp/windows.hpp"

namespace landfall {

class Connection;

/// What gives a connection's pieces their effect.
class PieceHandler {
 public:
  PieceHandler() = default;
  PieceHandler(const PieceHandler&) = delete;
  PieceHandler& operator=(const PieceHandler&) = delete;
  virtual ~PieceHandler() = default;

  /// One that is not valid is neither served nor acknowledged.
  virtual bool is_valid(Connection& from, const Datagram& piece) = 0;
  virtual void serve(Connection& from, const Datagram& piece) = 0;
  /// Whether the step has a region open here, or a peer that waits for one.
  virtual bool has_step(RegionId id) const = 0;
  /// See Region::is_awaited.
  virtual bool is_unawaited(RegionId id) const = 0;
};

using StakeOf = std::function<Stake(int peer, Bytes message)>;

/// What all the connections of one socket share.
struct SocketState {
  Egress& egress;
  Counts& counts;
  PieceHandler& handler;
  Credit credit;
  PortShares port_shares;
  SharedLink link;
  CongestionWindow first_window;  ///< Of each connection.
  std::uint64_t first_number;
  Duration block_ack_delay;
  Duration vote_ack_delay;
  Duration notice_delay;
  bool is_of_rank = false;
  /// The flows of many ranks fill all paths by chance, and a firewall would have to track each
  /// race.
  bool may_race = false;
  StakeOf stake_of{};  ///< May be empty.

  Time now = {};
  Duration usual_round_trip = {};
  bool shares_core = false;
  AccessTable accesses = {};
  std::uint64_t block_backlog = 0;   ///< The cost of all blocks that have yet to leave.
  std::uint64_t one_sided_out = 0;   ///< The cost of such pieces that are unacknowledged.
  Queue<Connection*> rotation = {};  ///< Those with something to send, in the order of their turns.
  /// Of each connection, so that a look at all of them touches little memory.
  std::vector<Time> deadlines = {};
  Time next_poll = kNever;
  Time next_paced_turn = kNever;     ///< Of the connections that wait for their PortShare.
  int probing = 0;                   ///< How many connections await the answer to a probe.
  std::uint64_t queues_stopped = 0;  ///< How often a BlockQueue has left room for another.
  Time lossy_until = {};
  RaceBudget races = {};
  bool has_losses = false;  ///< A connection may be about to resend.

  // Of the connection whose turn it is.
  std::vector<Piece> train = {};
  std::size_t train_datagrams = 0;
  std::vector<Piece> small_pieces = {};  ///< Paid for, and sent at the end of the turn.

  bool is_lossy() const { return now < lossy_until; }
  /// Whether all blocks that are left may leave beyond the window, which saves a small step a round
  /// trip. A lane's may not, since its puts would then wait for them.
  bool is_last_flight() const {
    return is_of_rank && block_backlog + link.window.in_flight() <= 2 * link.window.size();
  }
};

/// All the traffic between one socket and one peer: reliable, unordered and at most once. Blocks,
/// one-sided calls and messages share its numbers, recovery, credit and congestion window.
///
/// connection.cpp has what arrives and the timers, connection_turn.cpp what leaves, and
/// connection_probes.cpp how it asks a silent peer.
class Connection {
 public:
  Connection(int peer, SocketState& socket);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  int peer() const { return account_.peer; }
  const Path& path() const { return outbox_.path(); }

  void post(const Access& access);
  /// Sends a piece that needs neither credit nor window.
  void send_free(Piece piece);
  /// Those wait only for the pacer.
  void send_reply(Piece piece);
  /// Takes blocks from `queue` until that has no work.
  void serve(BlockQueue& queue);
  /// A block of the same step has come from the peer.
  void on_traded(BlockQueue& queue, std::uint64_t cost);
  /// Nothing refers to `queue` or its blocks afterwards.
  void close(BlockQueue& queue, Closing closing);

  void receive(const Datagram& datagram, const Arrival& arrival);
  /// In place of that, for a block's piece that follows another in its train, and so brings no new
  /// feedback. False unless its number is fresh. The caller lands it, and calls end_train() later.
  bool accept_follower(const Header& header, const Arrival& arrival);
  /// `cost` is that of all followers, and `header` has the flags of all.
  void end_train(const Header& header, std::uint64_t cost);
  /// Whether an access waits for `reply`, which may then be given to it.
  bool awaits(const Datagram& reply);
  void receive_reply(const Datagram& reply);
  /// The socket's Credit has granted this peer more.
  void on_grant();

  /// Its turn in the rotation: sends resends, replies and a few trains. Returns how many bytes.
  std::size_t take_turn();
  /// Since when it has waited for the uplink's window with no train out, or kNever.
  Time refused_at() const { return windows_.refused_at(); }
  /// Has the peer send an acknowledgment, if the socket's budget for probes allows.
  void ask_for_echo();
  /// The same on every rail and on spare flows.
  void seek_route(std::uint8_t more_flags = 0);

  void send_ack(const SpeedReport& speeds = {});
  /// Has the peer probe at once for what it has out.
  void report_miss();
  bool has_all_announced() const { return account_.has_all(); }
  /// Sends the acknowledgment and the probe that are due. In a `hurry`, all that it owes is.
  void poll(bool hurry);
  bool has_received(std::uint64_t number) const {
    return inbox_.classify(number) == Inbox::Novelty::duplicate;
  }
  bool has_losses() const { return outbox_.has_losses(); }
  bool is_amid_piece() const { return outbox_.is_amid_piece(); }
  bool has_unacknowledged() const { return !outbox_.empty(); }
  /// The highest of all that it waits for.
  Stake stake() const;
  /// For how long the oldest message has been on its way.
  Duration age_of_messages() const;
  Duration silence() const { return is_waiting_ ? path().silence(socket_.now) : Duration{}; }
  /// The part of that which counts against the link. A new need inherits at most `inherited` from
  /// votes that nobody missed, since the link may be back. Call it regularly, so that it sees
  /// those.
  Duration silence_in_need(Duration inherited) const;

 private:
  void receive_piece(const Datagram& piece, const Arrival& arrival);
  void after_pieces(const Header& header);
  void serve_piece(const Datagram& piece);
  void schedule_ack(const Header& header);
  void take_feedback(const Datagram& datagram, const Arrival& arrival);
  void on_delivered(const Piece& piece);
  bool may_ride_on_blocks() const;
  Duration peers_ack_delay() const;
  void attend();
  void set_deadline();

  void count_full_probe(std::uint32_t count);
  bool is_needed() const;
  Path::Probe take_probe();
  void send_probe(Path::Probe probe, std::span<const Route> routes, std::uint8_t flags = 0);
  void probe_if_due();
  void send_small_probe();
  void scout();
  void on_black_hole(const BlackHole& hole);

  bool has_unsent() const;
  std::size_t resend();
  std::size_t send_replies(std::size_t before);
  std::size_t send_train();
  std::size_t send_accesses();
  std::size_t send_blocks();
  std::size_t send_blocks(BlockQueue& queue, bool is_first);
  void fill_train(BlockQueue& queue);
  void ask(BlockQueue& queue);
  bool may_reply() const;
  bool port_admits();
  void on_new_work();
  std::uint64_t largest_train() const;
  bool windows_admit() { return windows_.admit(socket_.egress.pacer(), socket_.now); }
  void on_admitted() { windows_.on_admitted(allowance_.in_flight() + awaited_, socket_.now); }
  bool has_room() const;
  bool has_credit_for_train(std::uint64_t queued);
  bool pay_for(const Piece& piece);
  void ask_for_credit(std::uint64_t cost);
  void spend(std::uint64_t cost);
  std::uint64_t queued(std::uint64_t most);
  void announce() { allowance_.want(queued(allowance_.lookahead())); }
  void launch_all(std::vector<Piece>& pieces);
  void launch(Piece piece) { launch(std::span(&piece, 1), report_for({&piece, 1})); }
  void launch(std::span<Piece> pieces, const Feedback& feedback);
  std::optional<Bytes> payload_of(std::span<const Piece> pieces);
  Feedback report(Route route = {});
  Feedback report_for(std::span<const Piece> pieces);

  /// Every change to what a queue has out goes through here, since the windows depend on it.
  template <class Change>
  void update(BlockQueue& queue, Change change) {
    const std::uint64_t before = queue.answered();
    change();
    windows_.count(static_cast<std::int64_t>(before - queue.answered()));
  }

  SocketState& socket_;
  Routes& routes_;
  std::size_t index_;  ///< In the socket's deadlines.
  bool in_rotation_ = false;

  // Receiving.
  Credit::Account account_;
  AckTimers acks_;
  std::map<std::uint64_t, KeptDatagram> held_;   ///< Ordered pieces behind a gap.
  std::optional<std::uint32_t> feedback_stamp_;  ///< Of the newest feedback.
  std::uint64_t feedback_next_ = 0;
  Inbox inbox_;

  // What is out, and what limits that.
  Outbox outbox_;
  Allowance allowance_;
  Windows windows_;
  PortShare port_share_;
  std::size_t prompt_pieces_ = 0;  ///< Those whose acknowledgment the peer does not put off.
  std::size_t votes_ = 0;
  std::size_t needless_pieces_ = 0;  ///< Those with LinkNeed::at_standstill.
  std::uint64_t awaited_ = 0;        ///< Bytes of replies. They count in the asker's windows.
  std::uint64_t unclocked_ = 0;      ///< The cost sent since an acknowledgment was last asked for.

  // What has yet to leave, and whose turn it is.
  SendQueue accesses_;
  std::uint64_t queued_accesses_ = 0;  ///< Their cost,
  std::uint64_t open_accesses_ = 0;    ///< and that with the cost of those in flight.
  Queue<BlockQueue*> block_queues_;
  std::vector<BlockQueue*> unanswered_;  ///< Those that have sent and may have heard nothing yet.
  Queue<Piece> free_pieces_;
  Queue<Piece> replies_;
  bool blocks_go_first_ = false;
  bool replied_last_ = false;

  // Waiting for the peer.
  bool is_waiting_ = false;  ///< For an acknowledgment, or for credit.
  bool is_probing_ = false;
  bool is_missed_ = false;       ///< The peer has said that it waits for what is out.
  bool is_starved_ = false;      ///< It has asked for credit,
  bool may_have_credit_ = true;  ///< and has had news or new work since.
  mutable Time excused_at_{};    ///< When it was last seen to wait for nothing that is missed.
  struct {
    std::uint64_t sent = 0;
    std::uint32_t full_sent = 0;
    std::uint32_t full_received = 0;  ///< By the peer's count.
    std::uint8_t flags_received = 0;  ///< Since the last answer.
  } probes_;
};

}  // namespace landfall
