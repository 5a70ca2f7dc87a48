#pragma once

#include <map>

#include "heaps.hpp"
#include "hearing.hpp"
#include "script.hpp"
#include "shm/node_status.hpp"
#include "stage.hpp"

namespace landfall::sim {

/// Holds a schedule to P4 and P7, by what Hearing says of it: no error without a long silence, and
/// after one an error in time, which says who was missed. It also says whom P6 binds.
class FailureJudge {
 public:
  FailureJudge(const Stage& stage, const Script& script, const Heaps& heaps)
      : stage_(stage), script_(script), heaps_(heaps), fates_(stage.scenario.nodes) {}

  void on_fault(const Fault& fault);
  /// Call whenever `node` may have halted or ended.
  void look_at(int node, const NodeStatus& status);
  /// The ranks of `node` have found their engine gone, or killed it.
  void on_engine_gone(int node);
  /// A rank has come to the end of an instruction that it began at `began`.
  void on_return(int rank, Instruction::Type type, Time began, bool job_is_over);
  void on_error(int rank, const Cause& cause, bool is_agreed);
  /// Throws if some rank has waited for longer than anything explains.
  void check_progress() const;
  [[noreturn]] void report_hang() const;
  void on_end();

  /// By rank. P6 binds the ranks of one circle: a node that a fault touched has its own.
  std::vector<int> circles() const;
  /// By rank. All whose errors say that the verdict was agreed form one circle, whatever faults
  /// touched them and however slow the network. Each other rank has its own.
  std::vector<int> agreed_circle() const;
  /// How many ranks of nodes that no fault touched had an error whose verdict was agreed, or not.
  int untouched_errors(bool is_agreed) const;
  /// Whether a fault of its engine or its links, or the lack of any other, may keep alarms from
  /// `node`.
  bool may_miss_alarm(int node) const;
  /// Whether every rank has come to its end without an error.
  bool is_harmless() const;
  bool has_errors() const { return !errors_.empty(); }
  int faults() const { return static_cast<int>(strikes_.size()); }
  /// The longest that a survivor waited for its error, counted as P4 says.
  Duration slowest_error() const { return slowest_error_; }

 private:
  struct Return {
    int rank;
    Instruction::Type type;
    Time began;
    Time ended;
    bool job_is_over;
  };

  struct Failure {
    int rank;
    Cause cause;
    bool is_agreed;
    Time time;
  };

  int node_of(int rank) const { return stage_.scenario.node_of[rank]; }
  bool touches(const Fault& fault, int node) const;
  Time first_alarm() const;

  void check_patience(const Hearing& slow) const;
  bool is_long(const Hearing::Gap& gap, Time time) const;
  bool is_dead_link(const Fault& fault, Time time) const;
  void check_blame(const Hearing& slow, const Failure& failure) const;
  bool names_victim(const Fault& fault, const Failure& failure) const;
  void check_deadlines();
  Duration time_for_verdict() const;
  Time when_needed(const Strike& link, const StretchesByLink& stretches) const;
  Time doomed_by_link(const Strike& link, const Hearing& hearing) const;
  Time doomed_by_link_at_rest(const Strike& link) const;
  Time doomed_by_one_fault() const;
  Duration delay(Time from, Time to) const;
  bool finds_error_waiting(const Return& each) const;
  std::size_t hash_heap(int rank) const;

  const Stage& stage_;
  const Script& script_;
  const Heaps& heaps_;
  std::vector<Strike> strikes_;
  std::vector<Fate> fates_;
  std::vector<Return> returns_;  ///< Since the first fault.
  std::vector<Failure> errors_;
  std::map<int, std::size_t> frozen_;  ///< The hash of each rank's heap at its first error.
  Time last_progress_;
  Time last_before_error_;  ///< The last progress before the first error.
  Duration slowest_error_{};
};

}  // namespace landfall::sim
