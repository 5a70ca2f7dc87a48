#pragma once

#include <cstdint>
#include <optional>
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
  explicit Judge(int max_restarts)
      : max_restarts_(max_restarts), attempts_left_(max_restarts + 1) {}

  /// From now on, a confirmed checkpoint of a new step gives all restarts back.
  void renew_after_progress() { renews_ = true; }
  void on_confirmed_step(std::uint64_t step);
  bool has_passed_all_earlier_attempts(std::uint64_t step) const { return step > earlier_step_; }

  /// All ranks of an attempt have met. Returns its number.
  int on_join(int nodes);
  /// How many attempts have live ranks on all their nodes at this moment.
  static void on_attempts_alive(int count);
  State on_checkpoint_call(int attempt);
  /// From now on the checkpoint or restore call may return success on any rank.
  void on_confirmed(int attempt, State state);
  /// What each rank has read, before the restore commits.
  void on_read(const std::vector<State>& by_rank) const;
  /// The ranks have read the newest state in the folder, and have said so.
  void on_going_back(State state) { allowed_.insert(state); }
  /// The ranks have stopped to leave a slow machine, which uses no restart. Nor does a failure of
  /// the next attempt, until that has confirmed a new checkpoint.
  void on_move() {
    attempts_left_ += 2;
    moved_at_ = last_state_;
    attempt_after_move_ = newest_attempt_ + 1;
  }
  /// All ranks have left the job. They may still have work to do.
  void on_ranks_left() { have_left_ = true; }
  /// The ranks of one node have done that work, and exited with 0.
  void on_node_succeeded(int attempt);
  void on_launcher_success() const;
  bool allows(State state) const { return allowed_.contains(state); }
  bool have_ranks_left() const { return have_left_; }

 private:
  void require_newest(int attempt) const;

  int nodes_at_work_ = 1;
  int max_restarts_;
  int attempts_left_;
  bool renews_ = false;
  std::uint64_t confirmed_step_ = 0;  ///< The highest.
  std::uint64_t earlier_step_ = 0;    ///< That, as the newest attempt began.
  int newest_attempt_ = 0;
  int attempt_after_move_ = 0;
  State last_state_ = kBeginning;
  std::optional<State> moved_at_;  ///< While the move may be undone.
  /// The last confirmed state, and those of later calls that have not been abandoned.
  std::set<State> allowed_{kBeginning};
  bool have_left_ = false;
};

}  // namespace restart_sim
