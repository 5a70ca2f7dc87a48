#pragma once

#include "transport/udp/tuning.hpp"

namespace landfall {

/// When a connection must next tell its peer what has arrived. Any datagram carries feedback, but
/// only an acknowledgment describes gaps and answers probes.
class AckTimers {
 public:
  /// At the connection's next turn.
  void feed_back_at_once() { is_owed_ = true; }
  void feed_back_by(Time due) { feedback_ = std::min(feedback_, due); }
  /// Unless a commit comes before.
  void feed_back_on_blocks_by(Time due) { on_blocks_ = std::min(on_blocks_, due); }
  void report_gap_by(Time due) { gap_report_ = std::min(gap_report_, due); }
  void answer_at(Time now) { answer_ = now; }

  void on_no_gap() { gap_report_ = kNever; }
  void on_commit() { on_blocks_ = kNever; }
  void on_feedback_sent() {
    is_owed_ = false;
    feedback_ = on_blocks_ = kNever;
  }
  void on_ack_sent() { gap_report_ = answer_ = kNever; }

  bool is_owed() const { return is_owed_; }
  /// Whether feedback on data would do for all that is due.
  bool may_ride(Time now) const { return gap_report_ == kNever && answer_ > now; }
  /// When an acknowledgment must leave by itself.
  Time due() const { return std::min({feedback_, on_blocks_, gap_report_, answer_}); }

 private:
  bool is_owed_ = false;
  Time feedback_ = kNever;
  Time on_blocks_ = kNever;
  Time gap_report_ = kNever;
  Time answer_ = kNever;
};

}  // namespace landfall
