#include "launcher/restart/notices.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/format.hpp"
#include "base/log.hpp"
#include "checkpoint/aside.hpp"
#include "launcher/keeper.hpp"

namespace landfall {

std::future<void> log_in_background(std::string line) {
  return begin_aside([line = std::move(line)] { log_line("{}", line); });
}

std::string describe_restart(const AttemptPlan& plan, const AttemptRules& rules, bool has_folder) {
  const std::string base = plan.base.exists()
                               ? fmt::format("step {}", static_cast<std::int64_t>(plan.base.step))
                           : rules.has_disk || has_folder ? "what is on disk"
                                                          : "the beginning";
  if (plan.is_retry)
    return fmt::format("trying again from {}, which uses no restart: {}", base, plan.news);
  return fmt::format("restart {} of {} from {}: {}", plan.restarts,
                     plan.headway.forgiven + rules.max_restarts, base, plan.news);
}

void tell_of_failure(const AttemptAgreement& agreement, const AttemptRules& rules, int interrupt,
                     const std::string& trouble) {
  const Status& status = agreement.status();
  if (const Checkpoint& last = agreement.leaving().last_checkpoint();
      last.exists() && !last.has_folder && !rules.has_disk) {
    log_line(
        "this launcher leaves after {}, and hears of none that stays. The checkpoint of step {} "
        "ends with the last launcher, and those that start later begin afresh. To keep "
        "checkpoints, use --checkpoint-dir",
        signal_name(interrupt), last.step);
  } else if (status.cause.empty()) {
    const LauncherId& heir = status.will.heir;
    log_line("this launcher leaves after {}; the others go on if they can{}",
             signal_name(interrupt),
             heir.incarnation == 0 || !status.will.is_settled || status.holdings.empty()
                 ? ""
                 : fmt::format(", and launcher {} has taken over its checkpoint", heir.launcher));
  } else if (agreement.traces().has_refused_lost_run()) {
    log_line(
        "job failed: {}. The next start begins afresh. To keep checkpoints, use --checkpoint-dir",
        status.cause);
  } else if (status.is_in_doubt) {
    log_line("the job's outcome is unknown here: {}", status.cause);
  } else if (!trouble.empty() && status.run == 0 && interrupt == 0) {
    log_line("job failed: {}; {}", status.cause, trouble);
  } else {
    log_line("job failed: {}", status.cause);
  }
}

void Adviser::advance(const AttemptAgreement& agreement, const AttemptRules& rules, Time now) {
  const std::string advice = agreement.advice();
  const bool is_endless = agreement.awaits_data_network();
  if (advice.empty() || std::exchange(wait_is_endless_, is_endless) != is_endless)
    next_advice_ = {};
  if (advice.empty() || now < next_advice_) return;
  next_advice_ = is_endless ? now + rules.patience : kNever;
  const std::string wait =
      is_endless
          ? "keeps the checkpoint until the network is back or a signal comes"
          : fmt::format("waits up to {} (--startup-timeout)", format_duration(rules.patience));
  log_in_background(fmt::format("cannot restart yet, and {}: {}", wait, advice));
}

}  // namespace landfall
