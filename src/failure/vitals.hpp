#pragma once

#include "base/silence.hpp"
#include "failure/job_clock.hpp"
#include "shm/node.hpp"

namespace landfall {

/// What an engine sees of its own node: when its ranks and lanes ran, and when it heard another
/// node. Times are on the node's own clock.
class Vitals {
 public:
  /// For an answer from `node`, up to now.
  struct Wait {
    int node;
    Duration length;
    bool is_on_fabric = false;
  };

  /// A rank did not run while its engine did. The times are on the job's wall clock.
  struct Pause {
    Time since;
    Time until;
    int rank = 0;
  };

  Vitals(const Node& node, Time now);

  /// Returns for how long the node has run since the last look. An engine whose ranks are all
  /// stopped does not count that time, unless `counts_alone`: a scheduler that suspends a job may
  /// not know of its engines.
  Duration look(const JobClock& clock, Time now, bool counts_alone);
  void on_heard(Time time) { hearing_.extend(time, time, own_wait_); }
  /// As on_heard(), but it has also brought the job's clock.
  void on_heartbeat(Time sent);
  bool is_hearing() const;
  /// The time that look() has not counted since the last heartbeat. The rest of the job
  /// may have run in it, or been suspended too.
  Duration doubt() const { return doubt_; }
  /// The length of the stall from which the engine has just woken, or zero.
  Duration last_stall() const;
  Duration since_own_outage() const { return engine_.until - engine_.since; }
  /// Until when the engine and all ranks are sure to have had no outage, counted from `since`.
  Time awake_until(Time since) const;

  /// The time, on the job's clock, as of which the node can vouch for all its ranks. Each counts
  /// only when it ran together with all of the engine, while the node heard another. So faults that
  /// follow each other are one silence, but the pauses of different ranks do not add up. A thread
  /// that waits for a core counts as running, or those on a busy one would never run together.
  /// That holds during the wait too, or a wait of the engine that follows would add to it.
  Time sign_of_life(const JobClock& clock);

  Time rank_ran_at(int local) const { return ranks_[local].run.worked; }
  Time lane_ran_at(int lane) const { return lanes_[lane].worked; }
  std::optional<int> paused_rank(const JobClock& clock, Duration limit) const;
  /// The longest that is going on.
  Pause longest_pause(const JobClock& clock) const;
  std::optional<int> stuck_lane(Duration limit) const;
  /// The longest wait of each rank and lane that runs, and so can read an answer.
  std::vector<Wait> waits() const;

 private:
  /// The last stretch of time for which something has worked without an outage.
  struct Run {
    Time since;
    Time until;
    Time worked = until;  ///< The same, but for a wait for a core that is still going on.
    // Its last break, even if that was too short for an outage.
    Time break_began{};
    Time break_ended{};
    Duration core_wait{};  ///< Of its thread, as of `worked`.

    /// It worked at `time`. If that ends an outage, it was back by `back_by`. So much of the gap is
    /// `excused`, and counts towards neither an outage nor a break.
    void extend(Time time, Time back_by, Duration excused);
    /// It was waiting for a core at `time`, which counts as work unless it has lasted too long.
    void on_ready(Time time, Duration longest_wait, Duration excused);
    /// When it last worked, as of `time`.
    Time worked_by(Time time) const;
  };

  struct Rank {
    Pulse pulse;
    Run run;
    // On the job's clock.
    Time ran_at;
    Time sign;
  };

  Duration wait_since(Run& run, Duration core_wait) const;
  bool is_fresh(Time time) const { return engine_.until - time <= kLongestGap; }

  const Node& node_;
  Uptime uptime_;
  Run engine_;
  Duration own_wait_{};  ///< For a core, before the last look. It saw nothing meanwhile.
  Run hearing_;
  Duration doubt_{};
  std::vector<Rank> ranks_;
  std::vector<Run> lanes_;
};

}  // namespace landfall
