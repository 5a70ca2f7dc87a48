#pragma once

#include <span>
#include <vector>

#include "failure/limits.hpp"

namespace landfall {

/// When each node of the job was last known to be whole: its engine, lanes, links and every rank.
///
/// A node reads that time off its own clock, and heartbeats spread the newest reading of every
/// node. A reading that moves on by a second makes its node a second younger here, however late it
/// comes. Ages would not do, since they lose the time in transit on each lap of a loop
/// (journal/silence.md).
class Gossip {
 public:
  /// In ticks, and it wraps.
  using Reading = std::uint16_t;

  Gossip(const JobMap& job, int self, Time now);

  std::span<const Reading> readings() const { return readings_; }
  void merge(int node, Reading reading, Time now);
  /// Call once a beat, with the time at which this node was last whole.
  void beat(Time whole_at, Time now);
  /// Engines start at different times, which their first readings cannot show.
  void forgive(Duration allowance, Time now);

  Time heard(int node) const { return nodes_[node].heard; }
  int stalest() const;
  /// When this node was last whole, as far as any other has heard.
  Time echoed() const;

 private:
  struct Record {
    Time heard;
    bool has_moved = false;  ///< Since the last beat.
    int late_beats = 0;
  };

  Duration tick_;
  int self_;
  Reading echo_ = 0;
  std::vector<Reading> readings_;
  std::vector<Record> nodes_;
};

}  // namespace landfall
