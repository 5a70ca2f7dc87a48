#pragma once

#include "base/silence.hpp"
#include "transport/udp/inbox.hpp"

namespace landfall {

/// The timing of one connection: its round trip, how far it reorders, when to probe, and its
/// silence.
///
/// No timer ever resends. A timer sends a probe, and a datagram counts as lost only when the peer
/// has seen something sent clearly later. So a peer that is merely slow causes no resends.
class Path {
 public:
  enum class Probe { none, small, full };

  /// The longest that a healthy peer sits on an acknowledgment of what is out now.
  void set_ack_delay(Duration delay) { least_wait_ = delay + delay / 2; }

  /// The connection has begun to wait for its peer: for an acknowledgment, or for credit.
  void begin_waiting(Time now);
  void on_send(Time now) { last_sent_ = now; }
  /// Whether the sender has more to send, which will reveal a loss without any probe.
  void set_backlogged(bool backlogged) { backlogged_ = backlogged; }
  /// Whether all that the peer lacks waits for our own pacer. One answer is enough for that time.
  void set_held(bool held) {
    is_held_ = held;
    is_proven_ = is_proven_ && held;
  }
  /// When the newest datagram that the peer has seen was sent, or the beginning of time.
  static Time echo_in(const Header& header, Time now);
  /// From then until it reached the peer's socket, in microseconds, plus the offset of the clocks.
  static std::uint32_t way_out_in(const Header& header);
  /// True if that is news, and so has timed the path anew. Ends that `may_be_away` leave their
  /// sockets unread while they compute.
  bool on_feedback(const Header& header, const Arrival& arrival, bool may_be_away = false);
  /// Something new was acknowledged or granted.
  void on_progress(Time now);
  /// The peer has heard what we need it to hear, in a datagram that left at `sent`. Its silence
  /// counts from then, since a straggler says nothing about the path now.
  void on_life(Time sent, Time now);
  /// The oldest datagram that a later one has passed was sent at `sent`, or kNever.
  void suspect(Time sent) { suspect_sent_ = sent; }

  Duration reorder_allowance() const { return reorder_allowance_; }
  Duration round_trip() const { return round_trip_; }
  /// The round trip between ends that read their sockets. Timers follow this one.
  Duration answer_time() const { return answer_time_; }
  Duration least_round_trip() const { return least_round_trip_; }
  /// How long the datagram that was last timed waited on its way to the peer's socket. A node's
  /// incoming queue delays its acknowledgments too, and sending less would not shorten that.
  Duration queueing() const { return queueing_; }
  /// The usual round trip without the waits in both sockets.
  Duration in_network() const { return in_network_; }
  /// Whether a round trip is mostly distance, and not waiting for links or cores.
  bool is_distance() const { return round_trip_ / 2 < least_in_network_; }

  // These count only while the connection waits.
  Time deadline() const { return std::min(small_probe_at(), full_probe_at_); }
  Probe take_probe(Time now);
  /// Whether it has probed since it last made progress.
  bool has_probed() const { return unanswered_ != 0; }
  Time full_probe_at() const { return full_probe_at_; }
  /// The full probe just taken must wait its turn. A peer that is not asked is not silent.
  void on_refused(Time now);
  /// The next full probe is not urgent, however long the silence.
  void probe_calmly(Time now);
  void probe_urgently(Time now);
  /// Brings the next full probe forward, by more for a higher `chance` in [0, 1). The senders to a
  /// port all fall silent together, and its queue would drop the probes of the same ones each time.
  void scatter_full_probe(Time now, double chance);
  /// Less the owner's own stalls.
  Duration silence(Time now) const {
    return is_refused_ ? Duration{} : Silence(silence_).look(now);
  }

 private:
  void time_queue(const Header& header, Duration in_network);
  Time small_probe_at() const;

  Duration least_wait_{};
  Duration round_trip_{};
  Duration answer_time_{};
  Duration spread_ = std::chrono::microseconds(500);  ///< Of that.
  Duration least_round_trip_ = Duration::max();
  Duration least_in_network_ = Duration::max();  ///< Without the waits in both sockets.
  std::uint32_t least_way_out_ = 0;              ///< In microseconds, plus the clocks' offset.
  Duration queueing_{};
  Duration in_network_{};
  Duration reorder_allowance_ = std::chrono::milliseconds(1);
  Time newest_echo_;
  Time newest_full_echo_;
  Time last_sent_;
  Time last_progress_;
  Time suspect_sent_ = kNever;
  Time full_probe_at_ = kNever;
  int unanswered_ = 0;
  bool backlogged_ = false;
  bool is_refused_ = false;
  bool is_held_ = false;
  bool is_proven_ = false;
  Silence silence_;
};

}  // namespace landfall
