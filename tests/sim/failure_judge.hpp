#pragma once

#include <map>

#include "heaps.hpp"
#include "outages.hpp"
#include "script.hpp"
#include "shm/node_status.hpp"
#include "stage.hpp"

namespace landfall::sim {

/// Holds errors to P4 and P7: none without a fault, and after one in time and with its name.
class FailureJudge {
 public:
  FailureJudge(const Stage& stage, const Script& script, const Heaps& heaps)
      : stage_(stage), script_(script), heaps_(heaps), outages_(stage.scenario) {}

  void on_fault(const Fault& fault);
  /// A rank has come to the end of an instruction that it began at `began`.
  void on_return(int rank, Instruction::Type type, Time began, bool job_is_over);
  void on_error(int rank, const Cause& cause);
  /// Throws if some rank has waited for longer than anything explains.
  void check_progress() const;
  [[noreturn]] void report_hang() const;
  /// Nothing may have landed since a rank was told of the failure.
  void on_end() const;

  /// By rank. P6 binds the ranks of one circle: those that hear each other as the verdict settles.
  std::vector<int> circles() const;
  bool has_errors() const { return has_errors_; }
  int faults() const { return static_cast<int>(outages_.strikes().size()); }
  /// The longest that a survivor waited for its error, counted as P4 says.
  Duration slowest_error() const { return slowest_error_; }

 private:
  using Strike = Outages::Strike;

  bool is_doomed() const;
  Time first_need(const Strike& link) const;
  bool hides_only_alarm(const Strike& strike, int rank) const;
  bool overlaps_crash(const Strike& strike) const;
  Time victim_last_heard(int rank) const;
  Time woke_at(int rank) const;
  bool explains(const Strike& strike, int observer, const Cause& cause) const;
  void check_blame(int rank, const Cause& cause) const;
  std::size_t hash_heap(int rank) const;

  const Stage& stage_;
  const Script& script_;
  const Heaps& heaps_;
  Outages outages_;
  std::map<int, std::size_t> frozen_;  ///< The hash of each rank's heap at its first error.
  Time last_progress_;
  Time last_progress_before_errors_;
  Time first_error_;
  int first_failed_node_ = -1;
  Time first_exit_ = kNever;
  bool has_errors_ = false;
  Duration slowest_error_{};
};

}  // namespace landfall::sim
