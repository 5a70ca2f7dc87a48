#include "failure/vitals.hpp"

#include "failure/limits.hpp"

namespace landfall {
namespace {

/// A thread may be held up, and a few heartbeats in a row be lost, in any healthy job.
constexpr Duration kShortestOutage = 5 * kBeatPeriod;
/// Everything shows itself once a beat.
constexpr Duration kShortestBreak = 2 * kBeatPeriod;

}  // namespace

void Vitals::Run::extend(Time time, Time back_by, Duration excused) {
  const Duration gap = time - until - excused;
  if (gap > kShortestOutage) since = back_by;
  if (gap > kShortestBreak) {
    break_began = until;
    break_ended = time;
  }
  until = std::max(until, time);
  worked = std::max(worked, time);
}

void Vitals::Run::on_ready(Time time, Duration longest_wait, Duration excused) {
  const Time before = worked;
  if (time > until && time - before <= longest_wait) extend(time, time, excused);
  worked = before;
}

Time Vitals::Run::worked_by(Time time) const {
  return break_began < time && time < break_ended ? break_began : time;
}

Vitals::Vitals(const Node& node, Time now)
    : node_(node),
      uptime_(now),
      engine_{now, now},
      hearing_{now, now},
      ranks_(node.ranks.size(), {Pulse(now), {now, now}, {}, {}}),
      lanes_(node.job.lanes, {now, now}) {}

/// What a thread has waited for a core since it last worked. A wait beyond the harmless is a pause.
Duration Vitals::wait_since(Run& run, Duration core_wait) const {
  const Duration wait = core_wait - std::exchange(run.core_wait, core_wait);
  return wait > Limits(node_.job.silence).harmless ? Duration{} : std::max(wait, Duration{});
}

Duration Vitals::look(const JobClock& clock, Time now, bool counts_alone) {
  const Time looked_at = engine_.until;
  own_wait_ = wait_since(engine_, node_.status.threads[kControl].core_wait.load());
  engine_.extend(now, now, own_wait_);
  const Duration harmless = Limits(node_.job.silence).harmless;
  Time oldest = looked_at;
  Duration vouched{};
  bool counts = counts_alone;
  for (int local = 0; local < std::ssize(ranks_); ++local) {
    Rank& rank = ranks_[local];
    const Duration ran = rank.pulse.look(node_.ranks[local].queues->beat.load(), now);
    if (ran != Duration{}) {
      const Duration wait = wait_since(rank.run, node_.ranks[local].queues->core_wait.load());
      rank.run.extend(rank.pulse.heard(), now, own_wait_ + wait);
      rank.ran_at = clock.date_of(rank.run.worked);
    }
    rank.run.on_ready(node_.ranks[local].queues->ready_at.load(), harmless, own_wait_);
    vouched = std::max(vouched, ran);
    counts = counts || ran != Duration{} || is_fresh(rank.run.worked);
    oldest = std::min(oldest, rank.run.worked);
  }
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    const ThreadStatus& thread = node_.status.threads[lane];
    const Time ran_at = std::min(std::max(thread.ran_at.load(), thread.held_at.load()), now);
    if (Run& run = lanes_[lane]; ran_at > run.worked)
      run.extend(ran_at, ran_at, own_wait_ + wait_since(run, thread.core_wait.load()));
    lanes_[lane].on_ready(thread.ready_at.load(), harmless, own_wait_);
    oldest = std::min(oldest, lanes_[lane].worked);
  }
  uptime_.advance(now, vouched);
  uptime_.forget_before(oldest - node_.job.join_limit);  // Lanes date their waits before that.
  if (counts) return uptime_.since(looked_at);
  if (node_.job.nodes != 1) doubt_ += uptime_.since(looked_at);
  return {};
}

void Vitals::on_heartbeat(Time sent) {
  on_heard(sent);
  doubt_ = std::min(doubt_, std::max(engine_.until - sent, Duration{}));
}

bool Vitals::is_hearing() const { return engine_.until - hearing_.until <= kShortestOutage; }

Duration Vitals::last_stall() const {
  return is_fresh(engine_.break_ended) ? engine_.break_ended - engine_.break_began : Duration{};
}

Time Vitals::awake_until(Time since) const {
  const auto end_of = [&](const Run& run) {
    return run.since > since ? since : run.until + kShortestOutage;
  };
  Time end = end_of(engine_);
  for (const Rank& rank : ranks_) end = std::min(end, end_of(rank.run));
  return end;
}

Time Vitals::sign_of_life(const JobClock& clock) {
  Run rest = engine_;
  const auto intersect = [&](const Run& run) {
    rest = {std::max(rest.since, run.since), std::min(rest.until, run.until)};
  };
  if (node_.job.nodes != 1) intersect(hearing_);
  std::ranges::for_each(lanes_, intersect);
  for (Rank& rank : ranks_) {
    if (std::max(rest.since, rank.run.since) > rest.until || rest.since >= rank.run.until) continue;
    // A date within a break would be too new, if another fault began during that break.
    const Time last = std::min(rest.until, rank.run.until);
    Time sign =
        std::min({rank.run.worked_by(last), engine_.worked_by(last), hearing_.worked_by(last)});
    for (const Run& lane : lanes_) sign = std::min(sign, lane.worked_by(last));
    if (sign < last && sign < std::max(rest.since, rank.run.since)) continue;
    rank.sign = std::max(rank.sign, clock.date_of(sign));
  }
  return std::ranges::min(ranks_, {}, &Rank::sign).sign;
}

/// The job's clock also runs while the whole node is paused, and the node's while the job is
/// suspended. Neither is the fault of one rank.
std::optional<int> Vitals::paused_rank(const JobClock& clock, Duration limit) const {
  for (int local = 0; local < std::ssize(ranks_); ++local) {
    const Rank& rank = ranks_[local];
    // The job's clock may be a beat behind, since it then moves only with heartbeats.
    if (uptime_.since(rank.run.worked) >= limit && clock.now() - rank.ran_at >= limit - kBeatPeriod)
      return local;
  }
  return std::nullopt;
}

Vitals::Pause Vitals::longest_pause(const JobClock& clock) const {
  const auto rank =
      std::ranges::min_element(ranks_, {}, [](const Rank& each) { return each.run.worked; });
  const Time now = clock.reading().wall;
  return {now - uptime_.since(rank->run.worked), now, node_.ranks[rank - ranks_.begin()].rank};
}

std::optional<int> Vitals::stuck_lane(Duration limit) const {
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    if (uptime_.since(lanes_[lane].worked) >= limit) return lane;
  }
  return std::nullopt;
}

std::vector<Vitals::Wait> Vitals::waits() const {
  std::vector<Wait> waits;
  for (int local = 0; local < std::ssize(ranks_); ++local) {
    const PathSilence silence = node_.ranks[local].queues->longest_silence.load();
    if (silence.milliseconds == 0 || !is_fresh(rank_ran_at(local))) continue;
    waits.push_back({node_.job.places[silence.peer].node,
                     silence.length() + uptime_.since(rank_ran_at(local))});
  }
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    const Unanswered wait = node_.status.threads[lane].longest_wait.get();
    if (wait.since != Time{} && is_fresh(lane_ran_at(lane)))
      waits.push_back({wait.node, uptime_.since(wait.since), wait.is_on_fabric});
  }
  return waits;
}

}  // namespace landfall
