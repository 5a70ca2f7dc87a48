#include "status/sampler.hpp"

#include <numeric>

#include "base/clock.hpp"
#include "base/median.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestPulse = 100ms;
constexpr int kPulseSpreadMs = 400;
/// No timer of a running machine is so late.
constexpr Duration kMissedPulse = 5ms;
/// Start-up is uneven, and a few pulses prove nothing.
constexpr std::size_t kFewestPulses = 10;
/// Many nodes may ask at once, and a sample reads a file for each rank.
constexpr Duration kFreshSample = 100ms;
/// For each step. A rank that tests more often does so in a loop.
constexpr std::uint64_t kMostTests = 4;

float quantile(std::span<const std::uint32_t> lengths, double steps, double share) {
  std::size_t index = 0;
  for (double left = steps * share; left > lengths[index]; ++index) left -= lengths[index];
  return in_seconds(StepLengths::middle_of(index));
}

std::vector<int> members_of(const OpenStep& step, int ranks) {
  std::vector<int> members;
  for (int rank = 0; rank < ranks; ++rank) {
    if ((step.members[rank / 64].load() >> rank % 64 & 1) != 0) members.push_back(rank);
  }
  return members;
}

}  // namespace

Sampler::Sampler(const Segment& segment, std::vector<pid_t> pids, Time now)
    : segment_(segment),
      ranks_(segment.ranks()),
      pids_(std::move(pids)),
      self_{getpid(), gettid()},
      random_(segment.config().name),
      next_pulse_(now + kShortestPulse),
      latest_(take_sample(now)) {
  history_.push_back(latest_);
}

bool Sampler::advance(Time now) {
  if (now >= next_pulse_) take_pulse(now);
  if (now < history_.back().at + kPeriod) return false;
  latest_ = history_.emplace_back(take_sample(now));
  if (history_.size() > kPeriods + 1) history_.pop_front();
  std::erase_if(pulses_, [&](const Pulse& pulse) { return pulse.at <= history_.front().at; });
  return true;
}

void Sampler::take_pulse(Time now) {
  // A wait for a core is no pause. The ranks' own waits measure that.
  const Duration starved = core_times_of(self_).starved;
  const Duration late = now - next_pulse_ - (starved - std::exchange(own_starvation_, starved));
  const bool is_missed = late > kMissedPulse;
  const bool is_stopped = state_of(stepping_thread(random_.next() % ranks_.size())) == 'T';
  pulses_.push_back({now, is_missed ? late : 0ns, is_missed || is_stopped, time_fixed_loop()});
  next_pulse_ = now + kShortestPulse + static_cast<int>(random_.next() % kPulseSpreadMs) * 1ms;
}

ThreadId Sampler::stepping_thread(std::size_t local) const {
  const RankQueues& queues = *ranks_[local].queues;
  const pid_t thread = queues.activity.thread.load(std::memory_order_acquire);
  // A thread's number means nothing outside its own PID namespace.
  return {pids_[local], thread != 0 && queues.pid == pids_[local] ? thread : pids_[local]};
}

Sampler::Sample Sampler::take_sample(Time now) const {
  Sample sample{
      now, {segment_.config().job, segment_.status(), now}, cpu_time_of_process(self_.process)};
  for (std::size_t local = 0; local < ranks_.size(); ++local) {
    const RankActivity& rank = ranks_[local].queues->activity;
    Duration waited(rank.waited_ns.get());
    if (rank.is_waiting.load()) waited += std::max(now - rank.changed_at.load(), 0ns);
    sample.ranks.push_back({rank.steps.get(), rank.shared_steps.get(), rank.came_last.get(),
                            rank.chances.get(), rank.tests.get(), waited,
                            core_times_of(stepping_thread(local))});
    for (std::uint32_t operation = 0; operation < RankActivity::kOperations; ++operation) {
      if (rank.steps_of[operation].get() == 0) continue;
      Lengths& sums = sample.lengths[operation];
      for (std::size_t index = 0; index < sums.size(); ++index)
        sums[index] += rank.lengths[operation][index].load(std::memory_order_relaxed);
    }
  }
  return sample;
}

std::uint64_t Sampler::steps() const {
  std::uint64_t sum = 0;
  for (const LocalRank& rank : ranks_) sum += rank.queues->activity.steps.get();
  return sum;
}

NodeReport Sampler::report(int asker, Time now) {
  if (now - latest_.at > kFreshSample || latest_.at == history_.front().at)
    latest_ = take_sample(now);
  const Sample& then = history_.front();
  NodeReport report{report_head(then, latest_),
                    {},
                    {},
                    latest_.links.since(then.links, asker),
                    report_open_steps(now)};
  for (std::size_t local = 0; local < ranks_.size(); ++local)
    report.ranks.push_back(report_rank(local, then, latest_));
  for (auto [operation, lengths] : latest_.lengths) {
    if (const auto before = then.lengths.find(operation); before != then.lengths.end())
      std::ranges::transform(lengths, before->second, lengths.begin(), std::minus());
    const double steps = std::reduce(lengths.begin(), lengths.end(), 0.0);
    if (steps == 0) continue;
    report.operations.push_back({operation, static_cast<float>(steps),
                                 quantile(lengths, steps, 0.5), quantile(lengths, steps, 0.99)});
  }
  return report;
}

NodeReport::Head Sampler::report_head(const Sample& then, const Sample& now) const {
  const EngineConfig& config = segment_.config();
  const Cores cores = cores_of(pids_);
  NodeReport::Head head{.cores_id = cores.id, .node = config.node};
  head.window = in_seconds(std::max(now.at - then.at, 1ns));
  head.cores_per_rank =
      std::min(static_cast<float>(cores.count) / static_cast<float>(ranks_.size()),
               static_cast<float>(config.cpu_quota) / static_cast<float>(config.machine_ranks));
  head.engine_cores = in_seconds(now.engine_time - then.engine_time) / head.window;
  for (const LocalRank& rank : ranks_)
    head.may_wait_elsewhere |= rank.queues->activity.may_wait_elsewhere.load() ? 1 : 0;
  if (const LastCheckpoint& last = segment_.status().checkpoint; last.at.load() != Time{}) {
    head.checkpoint_step = last.step.load();
    head.checkpoint_age = in_seconds(std::max(now.at - last.at.load(), 0ns));
  }
  if (pulses_.size() < kFewestPulses) return head;

  Duration missed{};
  std::vector<double> loop_times;
  for (const Pulse& pulse : pulses_) {
    missed += pulse.missed_by;
    loop_times.push_back(in_seconds(pulse.loop_time));
  }
  // A long pause costs only one pulse.
  const auto frozen = static_cast<float>(std::ranges::count_if(pulses_, &Pulse::is_frozen));
  head.frozen =
      std::max(frozen / static_cast<float>(pulses_.size()), in_seconds(missed) / head.window);
  head.loop_time = static_cast<float>(median(loop_times));
  return head;
}

RankReport Sampler::report_rank(std::size_t local, const Sample& then, const Sample& now) const {
  const RankSample& first = then.ranks[local];
  const RankSample& last = now.ranks[local];
  const auto count = [&](std::uint64_t RankSample::*field) {
    return static_cast<float>(last.*field - first.*field);
  };
  const auto share = [&](Duration time, Time since) {
    return std::max(in_seconds(time) / in_seconds(std::max(now.at - since, 1ns)), 0.0F);
  };
  const RankActivity& activity = ranks_[local].queues->activity;
  RankReport report{last.steps,
                    ranks_[local].rank,
                    pids_[local],
                    count(&RankSample::steps),
                    count(&RankSample::shared_steps),
                    count(&RankSample::came_last),
                    count(&RankSample::chances) / RankActivity::kCertain,
                    std::min(share(last.waited - first.waited, then.at), 1.0F)};
  // Another thread may have made the earlier steps.
  const auto same = std::ranges::find(
      history_, last.times.of, [&](const Sample& sample) { return sample.ranks[local].times.of; });
  if (same != history_.end() && now.at - same->at >= kPeriod) {
    const CoreTimes& before = same->ranks[local].times;
    report.running = share(last.times.running - before.running, same->at);
    report.starved = share(last.times.starved - before.starved, same->at);
    report.cores = share(last.times.all_threads - before.all_threads, same->at);
  }
  if (const Time changed = activity.changed_at.load(); changed != Time{})
    report.unchanged_for = in_seconds(std::max(now.at - changed, 0ns));
  report.is_waiting = activity.is_waiting.load() ? 1 : 0;
  report.polls = last.tests - first.tests > kMostTests * (last.steps - first.steps) ? 1 : 0;
  report.has_more_steps = activity.open_count.load() > RankActivity::kOpenSteps ? 1 : 0;
  report.thread_state = state_of(last.times.of);
  return report;
}

std::vector<OpenStepReport> Sampler::report_open_steps(Time now) const {
  std::map<std::pair<std::uint64_t, std::uint64_t>, OpenStepReport> by_id;
  for (const LocalRank& rank : ranks_) {
    const RankActivity& activity = rank.queues->activity;
    const auto count = std::min<std::size_t>(activity.open_count.load(), RankActivity::kOpenSteps);
    for (const OpenStep& open : std::span(activity.open).first(count)) {
      const std::pair id(open.context.load(), open.number.load());
      auto& [head, entered, members] = by_id[id];
      if (!entered.empty() && entered.back() == rank.rank) continue;
      entered.push_back(rank.rank);
      const Duration age = now - open.since.load();
      head = {id.first, id.second, std::max(head.age, in_seconds(age)), open.operation.load(),
              open.all_entered.load() ? std::uint16_t{1} : head.all_entered};
      if (members.empty() && age >= OpenStep::kLasting && open.members_of.load() == id.first)
        members = members_of(open, segment_.config().job.ranks);
    }
  }
  std::vector<OpenStepReport> steps;
  steps.reserve(by_id.size());
  for (auto& [id, step] : by_id) steps.push_back(std::move(step));
  return steps;
}

}  // namespace landfall
