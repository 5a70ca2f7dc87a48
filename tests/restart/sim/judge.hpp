#pragma once

#include <cstdint>
#include <set>
#include <stdexcept>
#include <vector>

// Judges P8 from what ranks pass in and get back. It includes nothing of the library, and knows
// neither ballots nor who holds what.

namespace restart_sim {

struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Names what the ranks passed to one checkpoint call. They rise in the order of the calls.
using State = std::uint64_t;
inline constexpr State kBeginning = 0;
inline constexpr State kGarbage = UINT64_MAX;

class Judge {
 public:
  explicit Judge(int max_restarts) : attempts_left_(max_restarts + 1) {}

  /// All ranks of an attempt have met. Returns its number.
  int on_join();
  State on_checkpoint_call(int attempt);
  /// From now on the checkpoint or restore call may return success on any rank.
  void on_confirmed(int attempt, State state);
  /// What each rank has read, before the restore commits.
  void on_read(const std::vector<State>& by_rank) const;
  void on_ranks_finished() { has_finished_ = true; }
  void on_launcher_success() const;

 private:
  void require_newest(int attempt) const;

  int attempts_left_;
  int newest_attempt_ = 0;
  State last_state_ = kBeginning;
  /// The last confirmed state, and those of later calls that have not been abandoned.
  std::set<State> allowed_{kBeginning};
  bool has_finished_ = false;
};

}  // namespace restart_sim
