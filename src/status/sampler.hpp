#pragma once

#include <deque>
#include <map>

#include "base/hash.hpp"
#include "status/links.hpp"
#include "status/processor.hpp"

namespace landfall {

/// Keeps a node's counts of the last seconds, and makes its report from them.
class Sampler {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(3);
  /// A report covers so many periods, and the one that has begun.
  static constexpr std::size_t kPeriods = 3;

  /// `pids` are those of the node's ranks, or 0. All calls are made by the constructing thread.
  Sampler(const Segment& segment, std::vector<pid_t> pids, Time now);

  /// Call as soon as the thread wakes. Returns whether a period has ended.
  bool advance(Time now);
  Time deadline() const { return std::min(next_pulse_, history_.back().at + kPeriod); }

  NodeReport report(int asker, Time now);
  /// The sum over the node's ranks, since start-up.
  std::uint64_t steps() const;

 private:
  /// The thread wakes at random times. The share of them that it misses is that of the time for
  /// which the node does not run at all, as under a hypervisor that is overbooked.
  struct Pulse {
    Time at;
    Duration missed_by;
    bool is_frozen;
    Duration loop_time;
  };
  struct RankSample {
    std::uint64_t steps;
    std::uint64_t shared_steps;
    std::uint64_t came_last;
    std::uint64_t chances;
    std::uint64_t tests;
    Duration waited;
    CoreTimes times;
  };
  using Lengths = std::array<std::uint32_t, StepLengths::kClasses>;
  struct Sample {
    Time at;
    LinkSample links;
    Duration engine_time;
    std::vector<RankSample> ranks = {};
    std::map<std::uint32_t, Lengths> lengths = {};  ///< By operation.
  };

  void take_pulse(Time now);
  ThreadId stepping_thread(std::size_t local) const;
  Sample take_sample(Time now) const;
  NodeReport::Head report_head(const Sample& then, const Sample& now) const;
  RankReport report_rank(std::size_t local, const Sample& then, const Sample& now) const;
  std::vector<OpenStepReport> report_open_steps(Time now) const;

  const Segment& segment_;
  std::vector<LocalRank> ranks_;
  std::vector<pid_t> pids_;
  ThreadId self_;
  Random random_;
  Time next_pulse_;
  Duration own_starvation_{};
  std::deque<Pulse> pulses_;
  std::deque<Sample> history_;
  Sample latest_;
};

}  // namespace landfall
