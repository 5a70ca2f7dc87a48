#include "failure/gossip.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

/// Far from the wrap, so that a reading is still the newer one after the longest suspension.
constexpr std::int64_t kLongestJump = 256;
/// Clocks differ in pace by less than one part in this many.
constexpr int kDrift = 1024;
/// More than the relays of 1,024 nodes add.
constexpr std::int64_t kLateTicks = 20;
/// The last words of a dead node come in fewer instalments than this.
constexpr int kMostLateBeats = 5;

}  // namespace

Gossip::Gossip(const JobMap& job, int self, Time now)
    : tick_(Limits(job.silence).tick),
      self_(self),
      readings_(job.nodes),
      nodes_(job.nodes, {.heard = now}) {}

void Gossip::merge(int node, Reading reading, Time now) {
  Reading& known = node == self_ ? echo_ : readings_[node];
  const auto ticks = static_cast<std::int16_t>(reading - known);
  if (ticks <= 0) return;
  known = reading;
  if (node == self_) return;
  Record& record = nodes_[node];
  const Duration younger = std::min<std::int64_t>(ticks, kLongestJump) * (tick_ + tick_ / kDrift);
  record.heard = std::min(record.heard + younger, now);
  record.has_moved = true;
}

void Gossip::beat(Time whole_at, Time now) {
  Time& own = nodes_[self_].heard;
  const std::int64_t ticks = std::max<std::int64_t>((whole_at - own) / tick_, 0);
  own += ticks * tick_;
  readings_[self_] += std::min(ticks, kLongestJump);

  // Readings that keep coming late mean a slow path, or a clock that stood still, and no silence.
  for (Record& record : nodes_) {
    if (!std::exchange(record.has_moved, false)) continue;
    record.late_beats = now - record.heard > kLateTicks * tick_ ? record.late_beats + 1 : 0;
    if (record.late_beats >= kMostLateBeats) record.heard = now;
  }
}

void Gossip::forgive(Duration allowance, Time now) {
  for (Record& record : nodes_) record.heard = std::min(record.heard + allowance, now);
}

Time Gossip::echoed() const {
  const auto unheard = static_cast<std::int16_t>(readings_[self_] - echo_);
  return nodes_[self_].heard - (nodes_.size() == 1 ? 0 : std::max<int>(unheard, 0)) * tick_;
}

int Gossip::stalest() const {
  return static_cast<int>(std::ranges::min_element(nodes_, {}, &Record::heard) - nodes_.begin());
}

}  // namespace landfall
