#pragma once

#include <future>
#include <string>

#include "launcher/restart/attempt_agreement.hpp"

// What a launcher tells its user about restarts, waits and failures.

namespace landfall {

/// A reader that is behind must not stop the heartbeats, nor keep the launcher from exiting.
std::future<void> log_in_background(std::string line);

std::string describe_restart(const AttemptPlan& plan, const AttemptRules& rules, bool has_folder);

/// `interrupt` is the signal that the launcher got, or 0. `trouble` is Mesh::trouble_meeting().
void tell_of_failure(const AttemptAgreement& agreement, const AttemptRules& rules, int interrupt,
                     const std::string& trouble);

/// At the end of a wait the checkpoint is gone, and advice would come too late. A wait without a
/// limit is told of again and again.
class Adviser {
 public:
  void advance(const AttemptAgreement& agreement, const AttemptRules& rules, Time now);

 private:
  Time next_advice_;
  bool wait_is_endless_ = false;
};

}  // namespace landfall
