#pragma once

#include <bitset>

#include "scenario.hpp"
#include "shm/job_map.hpp"

namespace landfall::sim {

struct Strike {
  Fault fault;
  Time time;

  Time end() const { return time + fault.length; }
};

/// What became of one node. Each time is kNever if it did not come.
struct Fate {
  Time halted = kNever;
  Time ended = kNever;  ///< Its ranks could have their error, or leave.
  bool has_left = false;
};

/// Who heard whom, from the faults and the definition alone. It knows nothing of the protocol.
///
/// A node has heard a rank as of time t if that rank and its engine ran at t, had not halted, could
/// themselves hear some other node, and running engines and working links have led from there to
/// the node since.
class Hearing {
 public:
  /// Until `to`, `observer` had heard some rank of `subject` only as of `from`. If the two are the
  /// same node, no other had heard more.
  struct Gap {
    int observer;
    int subject;
    Time from;
    Time to;
  };

  /// Each fault is taken to last `longer` than it did.
  Hearing(const Scenario& scenario, const std::vector<Strike>& strikes,
          const std::vector<Fate>& fates, Duration longer = {});

  const std::vector<Gap>& gaps() const { return gaps_; }
  /// The time for which `rank` ran, or its engine ran and had word of some rank that did. Until an
  /// engine hears another it cannot tell whether the job was suspended, and 2 s of that count too.
  Duration running_time(int rank, Time from, Time to) const;
  /// The longest stretch before `until` in which full-size datagrams could not pass both ways.
  Duration longest_cut(int one, int other, Time until) const;

 private:
  using Nodes = std::bitset<kMaxNodes>;
  using Table = std::vector<std::vector<Time>>;  ///< By observer and subject.

  /// A time in which no fault begins or ends, and no node halts or ends.
  struct Phase {
    Time begin;
    Time end;
    std::vector<Fault> faults;
    std::vector<bool> is_watching;  ///< By rank: whether this counts as its running time.
    Nodes engines;                  ///< Those that run.
    Nodes hearers;                  ///< Those of them that hear another, or have none.
  };

  void play(Phase& phase, const std::vector<Fate>& fates);
  std::vector<Nodes> find_upstream(const Phase& phase, const Nodes& engines) const;
  void spread(const std::vector<Nodes>& upstream, Time now, bool ends_gaps);
  void look_for_gaps(Time now, bool ends_gaps);

  const Scenario& scenario_;
  bool excuses_leavers_;  ///< For P7, a node that has left in order is no cause for an error.
  std::vector<Phase> phases_;
  std::vector<Time> signs_;  ///< By rank: when it last met the definition.
  Table known_;
  Table judged_;  ///< As `known_`, but of itself a node has what the others know.
  std::vector<Gap> gaps_;
};

}  // namespace landfall::sim
