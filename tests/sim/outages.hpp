#pragma once

#include "scenario.hpp"

namespace landfall::sim {

/// The faults that have struck, and what they add up to. It knows nothing of the protocol.
class Outages {
 public:
  struct Strike {
    Fault fault;
    Time time;

    Time end() const { return time + fault.length; }
  };

  explicit Outages(const Scenario& scenario) : scenario_(scenario) {}

  void add(const Fault& fault, Time now);
  const std::vector<Strike>& strikes() const { return strikes_; }

  /// Whether `fault` strikes the engine of `node`, or a path from or to it.
  bool touches(const Fault& fault, int node) const;
  bool touches_all_but(int spared) const;
  /// Whether it keeps somebody unheard for more than 2 s, alone or with others. P7 ends there.
  bool is_grave(const Strike& strike) const;
  /// When the victim of `strike` was last heard: faults that follow without a gap are one.
  Time last_heard(const Strike& strike) const;
  /// When the first victim that the job cannot outlive was last heard, or kNever.
  Time doomed_at() const { return doomed_at_; }
  /// The time for which `rank` or its engine ran.
  Duration running_time(int rank, Time from, Time to) const;

 private:
  int node_of(const Fault& fault) const { return scenario_.node_of[fault.rank]; }
  bool silence_one_rank(const Fault& one, const Fault& other) const;
  bool add_up(const Strike& one, const Strike& other) const;
  bool is_fatal(const Strike& strike) const;
  bool is_stopped(int rank, Time time) const;

  const Scenario& scenario_;
  std::vector<Strike> strikes_;
  Time doomed_at_ = kNever;
};

}  // namespace landfall::sim
