#include "launcher/restart/fence.hpp"

#include <utility>

#include "base/log.hpp"

namespace landfall {
namespace {

/// What has queued up during a pause arrives first.
constexpr Duration kTimeForOldNews = std::chrono::seconds(1);
constexpr Duration kTimeToPrintError = kTimeToFence * 2 / 5;
constexpr Duration kTimeToDrainFilters = kTimeToFence * 2 / 5;

}  // namespace

void AttemptFence::advance(Time now) {
  if (now - std::exchange(advanced_at_, now) >= silence_ && agreement_.may_restart())
    woke_at_ = now;
  if (woke_at_ && (now - *woke_at_ > silence_ + kCallingAgain + kTimeToFence ||
                   agreement_.has_heard_all_within(now - *woke_at_ - kTimeForOldNews)))
    woke_at_.reset();
  const bool is_in_doubt = woke_at_.has_value();
  // A rank that gets its error exits, which flushes its buffers.
  supervisor_.allow_errors(is_in_doubt ? std::nullopt : std::optional(now + silence_));

  const bool must_close =
      agreement_.is_replaced() || (agreement_.may_be_replaced() && supervisor_.has_job_failed());
  if (must_close && !std::exchange(is_closing_, true)) {
    const bool is_late = is_in_doubt || agreement_.is_replaced();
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

}  // namespace landfall
