#include "judge.hpp"

#include <algorithm>
#include <string>

namespace restart_sim {

int Judge::on_join(int nodes) {
  nodes_at_work_ = nodes;
  if (--attempts_left_ < 0) throw Violation("limit: more attempts ran than were allowed");
  if (have_left_) throw Violation("finished: a job that all ranks had left ran again");
  earlier_step_ = confirmed_step_;
  return ++newest_attempt_;
}

void Judge::on_confirmed_step(std::uint64_t step) {
  if (step <= confirmed_step_) return;
  confirmed_step_ = step;
  if (renews_) attempts_left_ = std::max(attempts_left_, max_restarts_);
}

void Judge::on_attempts_alive(int count) {
  if (count > 1) throw Violation("P8: two attempts ran at once");
}

void Judge::require_newest(int attempt) const {
  if (attempt != newest_attempt_) throw Violation("P8: two attempts ran side by side");
}

State Judge::on_checkpoint_call(int attempt) {
  require_newest(attempt);
  allowed_.insert(++last_state_);
  return last_state_;
}

void Judge::on_confirmed(int attempt, State state) {
  require_newest(attempt);
  allowed_ = {state};
  if (attempt == attempt_after_move_ && moved_at_ && state > *moved_at_) {
    moved_at_.reset();
    --attempts_left_;
  }
}

void Judge::on_read(const std::vector<State>& by_rank) const {
  const State state = by_rank.front();
  if (state == kGarbage || std::ranges::count(by_rank, state) != std::ssize(by_rank)) {
    throw Violation("P8: the ranks were started on a checkpoint that is not whole");
  }
  if (allowed_.contains(state)) return;
  const std::string confirmed = std::to_string(*allowed_.begin());
  if (state == kBeginning) throw Violation("P8: began afresh after state " + confirmed);
  throw Violation("P8: restored state " + std::to_string(state) + " after state " + confirmed);
}

void Judge::on_node_succeeded(int attempt) {
  require_newest(attempt);
  --nodes_at_work_;
}

void Judge::on_launcher_success() const {
  if (nodes_at_work_ > 0) throw Violation("outcome: a launcher succeeded before the ranks had");
}

}  // namespace restart_sim
