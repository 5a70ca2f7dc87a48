#pragma once

#include "launcher/restart/attempt_agreement.hpp"
#include "launcher/supervisor.hpp"

namespace landfall {

/// Keeps an attempt's ranks here from writing to the files of the next, which may begin without
/// this launcher's knowledge while it is cut off or paused.
class AttemptFence {
 public:
  AttemptFence(const AttemptAgreement& agreement, Supervisor& supervisor, Duration silence,
               Time now)
      : agreement_(agreement), supervisor_(supervisor), silence_(silence), advanced_at_(now) {}

  /// After the agreement's.
  void advance(Time now);
  Time deadline() const { return std::min(kills_programs_at_, kills_helpers_at_); }

 private:
  const AttemptAgreement& agreement_;
  Supervisor& supervisor_;
  Duration silence_;
  Time advanced_at_;
  std::optional<Time> woke_at_;  ///< Until it is clear what the others have done meanwhile.
  bool is_closing_ = false;
  Time kills_programs_at_ = kNever;
  Time kills_helpers_at_ = kNever;
};

}  // namespace landfall
