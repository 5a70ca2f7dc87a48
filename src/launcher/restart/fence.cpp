#include "launcher/restart/fence.hpp"

#include <csignal>
#include <utility>

#include "base/log.hpp"

namespace landfall {
namespace {

/// What has queued up during a pause arrives first.
constexpr Duration kTimeForOldNews = std::chrono::seconds(1);
constexpr Duration kTimeToResume = std::chrono::seconds(5);
constexpr Duration kTimeToPrintError = kTimeToFence * 2 / 5;
constexpr Duration kTimeToDrainFilters = kTimeToFence * 2 / 5;

}  // namespace

void AttemptFence::advance(Time now) {
  const Duration gap = time_since_boot() - advanced_at_;
  advanced_at_ += gap;
  if (gap >= silence_ && agreement_.budget().may_others_restart()) woke_at_ = now;
  if (woke_at_ &&
      (now - *woke_at_ > silence_ + kCallingAgain + kTimeToFence ||
       agreement_.old_ranks().has_heard_enough_within(now - *woke_at_ - kTimeForOldNews)))
    woke_at_.reset();
  const bool is_in_doubt = woke_at_.has_value();
  // A rank that gets its error exits, which flushes its buffers.
  supervisor_.gather().board().allow_errors(is_in_doubt ? std::nullopt
                                                        : std::optional(advanced_at_ + silence_));

  const bool is_lost = agreement_.old_ranks().is_replaced() ||
                       (!is_closing_ && pause_leavers(gap < silence_ ? gap : Duration()));
  const bool must_close =
      is_lost || (agreement_.old_ranks().may_be_replaced() && supervisor_.has_job_failed());
  if (must_close && !std::exchange(is_closing_, true)) {
    const bool is_late = is_in_doubt || is_lost || paused_for_;
    kills_programs_at_ = is_late ? kNever : now + kTimeToPrintError;
    kills_helpers_at_ = is_late ? now : kills_programs_at_ + kTimeToDrainFilters;
  }
  if (now < deadline()) return;
  const bool is_last = now >= kills_helpers_at_;
  kills_programs_at_ = kNever;
  if (is_last) kills_helpers_at_ = kNever;
  if (supervisor_.kill_at_once(now, is_last)) {
    log_without_waiting(
        format_log_line("killing {} here, since the job may have gone on without this machine",
                        is_last ? "all processes of the ranks" : "the ranks"));
  }
}

bool AttemptFence::pause_leavers(Duration passed) {
  const Status& status = agreement_.status();
  const Trouble& trouble = status.outlook.trouble;
  // Members that have succeeded begin no restart. A follower does not hear of them all.
  const bool misses_a_member = !trouble.cause.empty() || status.role != Role::coordinator;
  const bool is_unsure = woke_at_ || (agreement_.old_ranks().may_be_replaced() && misses_a_member);
  if (!paused_for_) {
    if (!is_unsure) resume_all(passed);
    if (!is_unsure || !supervisor_.have_ranks_left() || holds_only_results()) return false;
    stop_all();
    paused_for_ = Duration();
    supervisor_.set_paused(true);
    log_without_waiting(
        format_log_line("pausing the ranks here until it is clear that the job has not gone on "
                        "without this machine"));
    return false;
  }
  // A member that has exited meanwhile may have seen the next attempt to its end.
  if (is_unsure || trouble.ends_up_to == RankProgress::joined) {
    stop_all();  // Others send SIGCONT too.
    return (*paused_for_ += passed) >= supervisor_.settings().startup_timeout && !woke_at_;
  }
  resume_all(Duration());
  paused_for_.reset();
  supervisor_.set_paused(false);
  return false;
}

bool AttemptFence::holds_only_results() const {
  if (!supervisor_.settings().checkpoint_dir.empty()) return false;
  if (supervisor_.gather().has_live_program()) return true;
  return std::ranges::any_of(find_helpers(ProcessTable(), {}), [](const Process& each) {
    return each.parent != ::getpid() && is_filter(each);
  });
}

/// A wrapper such as runuser stops itself once it has seen its child stopped, even if that has been
/// resumed since. So children come first, and this goes on until none has stopped for a while.
void AttemptFence::resume_all(Duration passed) {
  if (paused_.empty()) return;
  resumed_for_ += passed;
  std::vector<Process> family = ProcessTable().family(::getpid());
  std::ranges::reverse(family);
  for (const Process& each : family) {
    if (!paused_.contains(each.pid) || !(each.stopped || paused_for_)) continue;
    ::kill(each.pid, SIGCONT);
    resumed_for_ = {};
  }
  if (resumed_for_ > kTimeToResume) paused_.clear();
}

void AttemptFence::stop_all() {
  std::set<pid_t> signalled;
  for (bool may_have_forked = true; std::exchange(may_have_forked, false);) {
    for (const Process& each : find_helpers(ProcessTable(), signalled)) {
      if (each.stopped || ::kill(each.pid, SIGSTOP) < 0) continue;
      signalled.insert(each.pid);
      paused_.insert(each.pid);
      may_have_forked = true;
    }
  }
}

}  // namespace landfall
