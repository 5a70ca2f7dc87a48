#include "rma/sending_trials.hpp"

#include <algorithm>

namespace landfall {
namespace {

/// A smaller step is soon over, and its blocks are in the cache.
constexpr std::uint64_t kLeastBytes = 512 << 10;
/// Exchanges that never repeat must not fill the memory, nor thousands of open ones take time.
constexpr std::size_t kMostRecords = 256;
constexpr std::size_t kMostOpen = 64;
/// A copy wins a tie, since more kernels and cards are tuned for it.
constexpr double kWinningRatio = 0.98;
/// The worse way then takes so few steps that it stays out of the 99th percentile.
constexpr std::uint64_t kTrialPeriod = 256;

/// Such a step goes by reference, and the next is copied. The very first pays for page faults.
bool begins_trial(std::uint64_t step) {
  return step == 2 || step == 8 || step == 32 || (step != 0 && step % kTrialPeriod == 0);
}

}  // namespace

/// By the median, so that one disturbed step changes nothing for long.
bool SendingTrials::Record::prefers_reference() const {
  std::array latest = ratios;
  const std::span known = std::span(latest).first(std::min(trials, latest.size()));
  std::ranges::sort(known);
  return !known.empty() &&
         known[(known.size() - 1) / 2] + known[known.size() / 2] < 2 * kWinningRatio;
}

bool SendingTrials::on_write(const BlockOrder& order) {
  if (order.is_ordinary || order.hull.bytes < kLeastBytes) return false;
  const auto found = std::ranges::find(open_, order.region, &OpenStep::region);
  if (found != open_.end()) return found->is_by_reference;
  if (open_.size() == kMostOpen) return false;

  const Key key{order.hull.offset, order.hull.bytes, order.list.bytes, order.source};
  if (records_.size() == kMostRecords && !records_.contains(key)) records_.clear();
  Record& record = records_[key];
  const std::uint64_t number = ++record.steps;
  const bool is_by_reference =
      begins_trial(number) || (!begins_trial(number - 1) && record.prefers_reference());
  open_.push_back({order.region, key, number, is_by_reference});
  return is_by_reference;
}

void SendingTrials::on_close(const BlockOrder& order) {
  const auto found = std::ranges::find(open_, order.region, &OpenStep::region);
  if (found == open_.end()) return;
  found->is_committed = order.kind == BlockOrder::Kind::commit;
  if (!found->is_committed) open_.erase(found);
}

void SendingTrials::date(Time now) {
  for (OpenStep& step : open_) {
    step.began = std::min(step.began, now);
    if (step.is_committed) judge(step, now - step.began);
  }
  std::erase_if(open_, [](const OpenStep& step) { return step.is_committed; });
}

void SendingTrials::judge(const OpenStep& step, Duration time) {
  const auto found = records_.find(step.key);
  if (found == records_.end()) return;
  Record& record = found->second;
  const Duration by_reference =
      std::exchange(record.by_reference, begins_trial(step.number) ? time : Duration{});
  if (!begins_trial(step.number - 1) || by_reference == Duration{} || time == Duration{}) return;
  record.ratios[record.trials++ % record.ratios.size()] =
      static_cast<double>(by_reference.count()) / static_cast<double>(time.count());
}

}  // namespace landfall
