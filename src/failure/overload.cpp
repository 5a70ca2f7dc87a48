#include "failure/overload.hpp"

#include <utility>

#include "failure/limits.hpp"

namespace landfall {
namespace {

constexpr Duration kFarBehind = 5 * kBeatPeriod;
/// A lane that does not read at all is not slow, and its peers still have time to report it. A rank
/// that beats may not read for any time: a signal handler or a page fault can hold its lock. Nor
/// may a lane that waits for a rank's memory.
constexpr Duration kStuck = 15 * kBeatPeriod;
/// Enough for the news to reach all of 1,024 nodes.
constexpr Duration kOverloadLasts = 6 * kBeatPeriod;
/// A busy link of over 24 kbit/s delivers a datagram this often.
constexpr Duration kLongestLull = 5 * kBeatPeriod;
/// Arrivals are counted only with each beat, and 9,000 bytes take 0.8 s at 90 kbit/s. A stretch
/// that kept beginning anew would never show its queue, and the nodes would settle apart.
constexpr Duration kLongestGapInStretch = 10 * kBeatPeriod;
/// A thread that wakes from a pause sends or reads one burst of late datagrams, which is no queue.
constexpr Duration kLongestBurst = 4 * kBeatPeriod;
/// By how much the delay of a new queue is ahead of what is believed of it.
constexpr Duration kLongestHeadStart = Counts::kLate + kLongestBurst + kLongestLull;
/// An overloaded job sends a full-size probe only this often.
constexpr Duration kLongestOverrunLull = std::chrono::seconds(2);
/// A decision that takes longer may miss a verdict that the lease has left only 0.2 s for.
constexpr Duration kDistant = std::chrono::milliseconds(150);

}  // namespace

Overload::Overload(const Node& node, const JobClock& clock)
    : node_(node),
      clock_(clock),
      readers_(node.ranks.size() + node.job.lanes,
               {.read_at = clock.local(), .drained_at = clock.local()}) {}

void Overload::merge(const News& other) {
  if (news_.late_until == Time{} || other.late_since > news_.late_until + kLongestGapInStretch) {
    news_.late_since = other.late_since;
  } else if (other.late_until + kLongestGapInStretch >= news_.late_since) {
    news_.late_since = std::min(news_.late_since, other.late_since);
  }
  news_.late_until = std::max(news_.late_until, other.late_until);
  if (news_.late_until - news_.late_since >= 2 * kBeatPeriod) last_run_ = news_.late_until;
  news_.queued_until = std::max(news_.queued_until, other.queued_until);
  news_.overloaded_until = std::max(news_.overloaded_until, other.overloaded_until);
  news_.congested_until = std::max(news_.congested_until, other.congested_until);
  news_.distant_until = std::max(news_.distant_until, other.distant_until);
  news_.long_until = std::max(news_.long_until, other.long_until);
  news_.working_until = std::max(news_.working_until, other.working_until);
}

bool Overload::on_heartbeat(int node, Time sent, Duration delay, bool sender_hears_late) {
  Way& way = ways_[node];
  if (sent <= way.newest_sent) return false;
  way.newest_sent = sent;
  const Time now = clock_.now();
  if (now - std::exchange(way.last_arrival, now) > kLongestLull || delay < kDistant)
    way.slow_since = now;
  if (now - way.slow_since <= 2 * kLongestBurst) return false;
  news_.distant_until = now + Limits(node_.job.silence).harmless;
  if (delay >= Counts::kLate) way.late_until = now + kLongestLull;
  if (sender_hears_late && hears_late()) news_.long_until = news_.distant_until + kLongestLull;
  return true;
}

bool Overload::hears_late() const {
  return std::ranges::count_if(
             ways_, [&](const auto& way) { return clock_.now() < way.second.late_until; }) > 1;
}

/// A harmless fault may hide a queue that still stands, so a long one counts in full for that time.
/// It then runs down: if ages leapt, the verdict would have no time.
Duration Overload::queue_in(const News& news, Time now) const {
  const Duration last_seen = news.queued_until - news.late_until;
  const Time hidden_until = news.late_until + Limits(node_.job.silence).harmless + kLongestLull;
  if (last_seen > kLongestLull)
    return std::clamp(hidden_until + last_seen - now, Duration{}, last_seen);
  return std::max(news.queued_until - now, Duration{});
}

Duration Overload::long_queue() const { return queue() > kLongestLull ? queue() : Duration{}; }

bool Overload::has_late_arrivals() const {
  return news_.late_until != Time{} && clock_.now() - news_.late_until <= kLongestLull;
}

/// A new queue takes over a second to be believed, and its node's word of it may be stuck in it.
/// After any sign of one, the early alarms therefore come no sooner than the lease would without
/// it.
Duration Overload::unproven_queue() const {
  const Limits limits(node_.job.silence);
  const bool had_sign = last_run_ != Time{} && clock_.now() - last_run_ < limits.lease &&
                        news_.queued_until - news_.late_until < limits.lease - limits.hearsay;
  return std::max(has_late_arrivals() ? kLongestBurst : Duration{},
                  had_sign ? limits.lease - limits.hearsay - queue() : Duration{});
}

bool Overload::look(const Vitals& vitals) {
  bool has_slow_reader = false;
  bool is_overrun = false;
  bool has_backlog = false;
  bool has_queue = has_queued(control_, node_.status.threads[kControl].counts);
  Duration delay{};
  auto reader = readers_.begin();
  const auto look_at = [&](const Counts& counts, Time ran_at, Duration stuck) {
    has_slow_reader |= is_behind(*reader, counts, ran_at, stuck);
    has_queue |= has_queued(*reader, counts);
    const std::uint64_t overruns = counts.overruns.get();
    is_overrun |= std::exchange(reader->overruns, overruns) != overruns;
    const std::uint64_t backlogged = counts.backlogged.get();
    has_backlog |= std::exchange(reader->backlogged, backlogged) != backlogged;
    delay = std::max(delay, take_delay(*reader++, counts));
  };
  for (int local = 0; local < std::ssize(node_.ranks); ++local)
    look_at(node_.ranks[local].queues->counts, vitals.rank_ran_at(local), Duration::max());
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    const ThreadStatus& thread = node_.status.threads[lane];
    const bool is_held = thread.held_at.load() + kLongestGap > clock_.local();
    if (thread.is_idle.load()) reader->drained_at = clock_.local();
    look_at(thread.counts, vitals.lane_ran_at(lane), is_held ? Duration::max() : kStuck);
  }

  const Duration longest =
      std::max(delay, take_delay(control_, node_.status.threads[kControl].counts));
  if (longest != Duration{}) on_late(longest);
  // Late heartbeats alone are not the job's load, and mere distance drops nothing.
  if (has_queue && delay != Duration{} && queue() != Duration{}) {
    news_.congested_until = wall() + kOverloadLasts;
    // Data for a lost node arrives nowhere. Probes sent in that lull would lengthen the queue.
    const Duration hidden = std::min(long_queue(), Limits(node_.job.silence).harmless);
    news_.overloaded_until = std::max(news_.overloaded_until, news_.congested_until + hidden);
  }
  if (has_backlog) {
    const Duration lull = Limits(node_.job.silence).harmless;
    news_.overloaded_until = std::max(news_.overloaded_until, wall() + kOverloadLasts + lull);
  }
  if (is_overrun) on_overrun();
  if (has_slow_reader) behind_until_ = wall() + kOverloadLasts;
  news_.overloaded_until = std::max({news_.overloaded_until, news_.congested_until, behind_until_});
  if (!std::ranges::all_of(node_.ranks,
                           [](const LocalRank& rank) { return rank.queues->is_stuck.load(); }))
    news_.working_until = clock_.now() + node_.job.silence;
  // A few strays can make up a short queue too. But a new queue has had no time to grow so long.
  const bool is_credible = long_queue() != Duration{} || longest <= queue() + kLongestHeadStart;
  return longest != Duration{} && queue() != Duration{} && is_credible;
}

/// A short queue that overflows delays nothing, but seldom has room for a full-size probe. When a
/// cut heals, its probes all come within a moment.
void Overload::on_overrun() {
  const Time now = clock_.local();
  if (now - std::exchange(overrun_until_, now) > kLongestOverrunLull) overrun_since_ = now;
  if (now - overrun_since_ < kLongestBurst) return;
  news_.overloaded_until = std::max(news_.overloaded_until, wall() + kOverloadLasts);
}

bool Overload::has_queued(Reader& reader, const Counts& counts) {
  const std::uint64_t queued = counts.queued.get();
  return std::exchange(reader.queued, queued) != queued;
}

bool Overload::is_behind(Reader& reader, const Counts& counts, Time ran_at, Duration stuck) const {
  const Time now = clock_.local();
  const std::uint64_t reads = counts.reads.get();
  const std::uint64_t drains = counts.drains.get();
  if (std::exchange(reader.reads, reads) != reads) reader.read_at = now;
  if (std::exchange(reader.drains, drains) != drains) reader.drained_at = now;
  const bool is_behind_now =
      reads != 0 && ran_at - reader.drained_at > kFarBehind && now - reader.read_at < stuck;
  // One that wakes from a pause is behind for a moment only.
  return std::exchange(reader.was_behind, is_behind_now) && is_behind_now;
}

/// The mean of the datagrams that have come late since the last look, or zero.
Duration Overload::take_delay(Reader& reader, const Counts& counts) {
  const std::uint64_t late = counts.late.get();
  const std::uint64_t late_ms = counts.late_ms.get();
  const std::uint64_t count = late - std::exchange(reader.late, late);
  const std::uint64_t sum = late_ms - std::exchange(reader.late_ms, late_ms);
  return count == 0 ? Duration{} : std::chrono::milliseconds(sum / count);
}

/// The delay of a real queue, as its receivers see it, grows no faster than time passes.
void Overload::on_late(Duration delay) {
  const Time now = clock_.now();
  const Duration before = long_queue();
  const Duration lull = std::clamp(now - news_.late_until, kLongestLull, kLongestGapInStretch);
  News late{};
  late.late_since = late.late_until = now;
  merge(late);
  // A known long queue may have grown during a lull. Any other counts only for as long as late
  // datagrams have kept coming, or one burst after a pause would put off the error.
  const Duration credible =
      before != Duration{} ? before + lull : now - news_.late_since - kLongestBurst;
  news_.queued_until = std::max(news_.queued_until, now + std::min(delay, credible));
}

}  // namespace landfall
