#pragma once

#include <set>

#include "launcher/process_table.hpp"

namespace landfall {

inline constexpr Duration kSweepInterval = std::chrono::milliseconds(500);
inline constexpr Duration kTermToKill = std::chrono::seconds(2);

/// All descendants that are not Landfall's own, nor among the `killed`.
std::vector<Process> find_helpers(const ProcessTable& table, const std::set<pid_t>& killed);

/// Sees out what is left once an attempt's ranks are gone: engines, writers, and the helpers that
/// ranks have started, such as the filters of their output.
class Leftovers {
 public:
  /// Writers get `grace`, and so do helpers if `awaits_helpers`. `killed` have had SIGKILL.
  Leftovers(Time now, Duration grace, bool awaits_helpers, std::set<pid_t> killed);

  void advance(Time now);
  Time deadline() const { return std::min(next_sweep_, next_kill_); }
  /// Those that were suspended too may be stopped until `all_awake_at`.
  void excuse(Duration pause, Time all_awake_at);
  void cut_grace(Time end) { end_of_grace_ = std::min(end_of_grace_, end); }
  /// Or cannot be ended.
  bool are_gone() const { return can_end_no_more_ || !has_children(); }

 private:
  void sweep(Time now);
  /// Returns the time until the next call.
  Duration wait_or_terminate(Time now);
  bool kill(const Process& process);
  void kill_all(Time now);

  Duration grace_;
  bool awaits_helpers_;
  std::set<pid_t> killed_;
  bool has_told_of_wait_ = false;
  bool has_terminated_ = false;
  bool has_told_of_writers_ = false;
  bool can_end_no_more_ = false;
  Time end_of_grace_;
  Time next_sweep_;           ///< For those that are stopped.
  Time next_kill_;            ///< For all.
  Time give_up_at_ = kNever;  ///< On those that SIGKILL does not end.
};

}  // namespace landfall
