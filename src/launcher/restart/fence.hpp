#pragma once

#include "base/clock.hpp"
#include "launcher/restart/attempt_agreement.hpp"
#include "launcher/supervisor.hpp"

namespace landfall {

/// Keeps an attempt's ranks here from writing to the files of the next, which may begin without
/// this launcher's knowledge while it is cut off or paused.
class AttemptFence {
 public:
  AttemptFence(const AttemptAgreement& agreement, Supervisor& supervisor)
      : agreement_(agreement), supervisor_(supervisor) {}

  /// After the agreement's.
  void advance(Time now);
  Time deadline() const { return std::min(kills_programs_at_, kills_helpers_at_); }

 private:
  /// Ranks that have left get no error, and the others may have finished or may restart. So they
  /// stand still until that is known. Returns whether it has stayed unknown for too long.
  bool pause_leavers(Duration passed);
  /// Whether a program has left its job with results that no later attempt or run could make again.
  bool holds_only_results() const;
  void stop_all();
  void resume_all(Duration passed);

  const AttemptAgreement& agreement_;
  Supervisor& supervisor_;
  Duration silence_ = supervisor_.settings().silence;
  Duration advanced_at_ = time_since_boot();
  std::optional<Time> woke_at_;  ///< Until it is clear what the others have done meanwhile.
  std::set<pid_t> paused_;
  std::optional<Duration> paused_for_;
  Duration resumed_for_{};
  bool is_closing_ = false;
  Time kills_programs_at_ = kNever;
  Time kills_helpers_at_ = kNever;
};

}  // namespace landfall
