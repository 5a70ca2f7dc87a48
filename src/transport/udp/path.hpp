#pragma once

#include "base/silence.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// The timing of one channel: its round trip, how far it reorders, when to probe, and its silence.
///
/// No timer ever resends. A timer sends a probe, and a datagram counts as lost only when the peer
/// has seen something sent clearly later. So a peer that is merely slow causes no resends.
class Path {
 public:
  enum class Probe { none, small, full };

  /// `least_wait` is the longest that a healthy peer sits on an acknowledgment.
  explicit Path(Duration least_wait) : least_wait_(least_wait) {}

  /// The channel has begun to wait for its peer: for an acknowledgment, or for credit.
  void begin_waiting(Time now);
  void on_send(Time now) { last_sent_ = now; }
  /// Whether the sender has more to send, which will reveal a loss without any probe.
  void set_backlogged(bool backlogged) { backlogged_ = backlogged; }
  /// Whether all that the peer lacks waits for our own pacer. One answer is enough for that time.
  void set_held(bool held) {
    is_held_ = held;
    is_proven_ = is_proven_ && held;
  }
  /// Returns when the newest datagram that the peer has seen was sent.
  Time on_ack(const Header& ack, Time now);
  /// Something new was acknowledged or granted.
  void on_progress(Time now);
  /// The peer has shown that it hears what we need it to hear.
  void on_life(Time now);
  /// The oldest datagram that a later one has passed was sent at `sent`, or kNever.
  void suspect(Time sent) { suspect_sent_ = sent; }

  Duration reorder_allowance() const { return reorder_allowance_; }
  Duration round_trip() const { return round_trip_; }
  Duration least_round_trip() const { return least_round_trip_; }
  /// How much longer than the best the latest round trip took.
  Duration queueing() const { return queueing_; }

  // These count only while the channel waits.
  Time deadline() const { return std::min(small_probe_at(), full_probe_at_); }
  Probe take_probe(Time now);
  Time full_probe_at() const { return full_probe_at_; }
  /// The full probe just taken must wait its turn. A peer that is not asked is not silent.
  void on_refused(Time now);
  /// Less the owner's own stalls.
  Duration silence(Time now) const {
    return is_refused_ ? Duration{} : Silence(silence_).look(now);
  }

 private:
  Time small_probe_at() const;

  Duration least_wait_;
  Duration round_trip_{};
  Duration spread_ = std::chrono::microseconds(500);
  Duration least_round_trip_ = Duration::max();
  Duration queueing_{};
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
