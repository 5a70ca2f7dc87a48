#include "failure/overload.hpp"

#include <utility>

#include "failure/limits.hpp"

namespace landfall {
namespace {

constexpr Duration kFarBehind = 5 * kBeatPeriod;
/// A lane that does not read at all is not slow, and its peers still have time to report it. A rank
/// that beats may not read for any time: a signal handler or a page fault can hold its lock.
constexpr Duration kStuck = 15 * kBeatPeriod;
/// Enough for the news to reach all of 1,024 nodes.
constexpr Duration kOverloadLasts = 6 * kBeatPeriod;
/// Even the slowest link delivers a datagram this often.
constexpr Duration kLongestLull = 5 * kBeatPeriod;
/// A thread that wakes from a pause sends or reads one burst of late datagrams, which is no queue.
constexpr Duration kLongestBurst = 4 * kBeatPeriod;

}  // namespace

Overload::Overload(const Node& node, const JobClock& clock)
    : node_(node),
      clock_(clock),
      readers_(node.ranks.size() + node.job.lanes,
               {.read_at = clock.local(), .drained_at = clock.local()}) {}

void Overload::merge(const News& other) {
  if (other.late_since > news_.late_until + kLongestLull) {
    news_.late_since = other.late_since;
  } else if (other.late_until + kLongestLull >= news_.late_since) {
    news_.late_since = std::min(news_.late_since, other.late_since);
  }
  news_.late_until = std::max(news_.late_until, other.late_until);
  news_.queued_until = std::max(news_.queued_until, other.queued_until);
  news_.overloaded_until = std::max(news_.overloaded_until, other.overloaded_until);
}

/// A harmless fault may hide a queue that still stands, so a long one counts in full for that time.
Duration Overload::queue() const {
  const Duration last_seen = news_.queued_until - news_.late_until;
  const Time hidden_until = news_.late_until + Limits(node_.job.silence).harmless + kLongestLull;
  if (last_seen > kLongestLull && clock_.now() < hidden_until) return last_seen;
  return std::max(news_.queued_until - clock_.now(), Duration{});
}

Duration Overload::long_queue() const { return queue() > kLongestLull ? queue() : Duration{}; }

Duration Overload::unproven_queue() const {
  const bool is_late_now =
      news_.late_until != Time{} && clock_.now() - news_.late_until <= kLongestLull;
  return is_late_now ? kLongestBurst : Duration{};
}

bool Overload::look(const Vitals& vitals) {
  bool has_slow_reader = false;
  Duration delay{};
  auto reader = readers_.begin();
  const auto look_at = [&](const Counts& counts, Time ran_at, Duration stuck) {
    has_slow_reader |= is_behind(*reader, counts, ran_at, stuck);
    delay = std::max(delay, take_delay(*reader++, counts));
  };
  for (int local = 0; local < std::ssize(node_.ranks); ++local)
    look_at(node_.ranks[local].queues->counts, vitals.rank_ran_at(local), Duration::max());
  for (int lane = 0; lane < node_.job.lanes; ++lane)
    look_at(node_.status.threads[lane].counts, vitals.lane_ran_at(lane), kStuck);

  const Duration longest =
      std::max(delay, take_delay(control_, node_.status.threads[kControl].counts));
  if (longest != Duration{}) on_late(longest);
  // Late heartbeats alone do not count, or a long path would hide a dead link for ever.
  if (has_slow_reader || (delay != Duration{} && queue() != Duration{}))
    news_.overloaded_until = clock_.now() + kOverloadLasts;
  node_.status.is_overloaded.store(is_overloaded(), std::memory_order_relaxed);
  return longest != Duration{} && long_queue() != Duration{};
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
  merge({now, now, {}, {}});
  // A long queue stays credible through a lull.
  const Duration credible = std::max(now - news_.late_since - kLongestBurst,
                                     before != Duration{} ? before + kLongestLull : Duration{});
  news_.queued_until = std::max(news_.queued_until, now + std::min(delay, credible));
}

}  // namespace landfall
