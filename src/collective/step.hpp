#pragma once

#include <list>

#include "collective/leader.hpp"
#include "collective/transfer.hpp"

namespace landfall {

/// One step on one rank: the state machine of every collective and plan.
///
///   released -> started -> entered -> voted -> closing -> decided
///
/// A step without blocks is committed by its entry vote, and goes from entered to decided. If the
/// members disagree, each stops its transfer before it votes, so a mismatch too is safe to return.
///
/// The rank's earlier one-sided operations may have their local ends in the step's buffers. So the
/// step neither stages nor opens its region before they have landed.
///
/// A released step may send the first part of each block. No block is whole before its source has
/// entered, so blocks still show who has.
class Step {
 public:
  enum class State {
    released,  ///< Blocks may land, and what is marked ready may leave.
    started,   ///< It waits for the rank's one-sided operations, and then stages its blocks.
    entered,   ///< Blocks move.
    voted,
    closing,  ///< It has its decision, but a lane may still reach its buffers.
    decided,
  };

  /// `schedule` is null for a step that only votes. Nothing happens before advance().
  Step(const StepParts& parts, Neighbourhood& neighbours, const VoteHeader& vote,
       const Schedule* schedule, const std::vector<VoteMessage>& inbox);

  /// While it is released: the program has begun to give up the send area. So much of each block,
  /// which is not all, may leave once all one-sided operations up to `mark` have landed.
  void mark_ready(Fraction ready, std::uint64_t mark);
  /// It enters once all one-sided operations up to `mark` have landed.
  void start(Bytes values, std::uint64_t mark, Time now);
  /// For a step in the background, which then does not enter while `is_held` says so.
  void hold_while(std::function<bool(Time)> is_held) { is_held_ = std::move(is_held); }
  /// Takes that back. Returns whether the step was held.
  bool hasten() { return static_cast<bool>(std::exchange(is_held_, nullptr)); }
  // Each returns whether it did anything.
  bool advance(Time now, bool may_stage = true);
  /// Only the first part of that, which enters and opens the region.
  bool prepare(Time now, bool may_stage);
  bool copy() { return transfer_ ? transfer_->copy() : pack(); }
  /// For a step that was never started. It may be closed once has_given_back().
  void withdraw();
  /// Whether a step that has stopped has left its buffers for good.
  bool has_given_back() const { return !transfer_ || transfer_->is_closed(); }
  /// In place of advance() and copy(), once the node has halted.
  void settle();
  /// Says once, after a minute, whom the step waits for.
  void complain_if_stuck(Time now);

  State state() const { return state_; }
  const VoteHeader& vote() const { return vote_.header; }
  const Schedule* schedule() const { return schedule_; }
  /// Whether nobody waits for it, so that a look now and then will do.
  bool is_background() const;
  bool is_driven_by(Driver driver) const {
    return schedule_ != nullptr && neighbours_.team().nodes() > 1 &&
           (schedule_->driver() == driver || schedule_->has_both_drivers());
  }
  bool needs_socket() const {
    return (leader_ && leader_->needs_socket()) || is_driven_by(Driver::ranks);
  }
  /// How many bytes it has faulted in, staged, packed and copied so far.
  std::uint64_t copied() const {
    return faulted_in_ + staged_ + packed_ + (transfer_ ? transfer_->copied() : 0);
  }
  bool is_staging() const { return state_ == State::started && faulted_in_ + staged_ != 0; }
  /// Whether it has yet to fault in pages that lanes will write.
  bool lacks_pages() const {
    return schedule_ != nullptr && !has_stopped_ && faulted_in_ < schedule_->lent_receive().bytes();
  }
  /// Whether it has nothing to do until it is started, or more is ready.
  bool is_idle() const { return state_ == State::released && !lacks_pages() && !has_unsent_part(); }
  /// Whether the program has left it some of the send area.
  bool holds_send() const { return state_ != State::released || is_marked_; }
  bool knows_all_entered() const { return all_entered_; }
  Time deadline() const {
    return std::min(leader_ ? leader_->deadline() : kNever,
                    transfer_ ? transfer_->deadline() : kNever);
  }

  // Once it is decided.
  const VoteMessage& decision() const { return decision_; }
  Time started_at() const { return started_at_; }
  StepReport report(Time now) const;

  // For its owner, which finds it among thousands without a search.
  std::size_t place = 0;
  std::list<Step>::iterator position;

 private:
  const StepId& id() const { return vote_.header.id; }
  bool is_packed() const;
  bool may_open() const;
  bool pack();
  Fraction sent() const { return transfer_ ? transfer_->sent() : Fraction{}; }
  bool has_unsent_part() const;
  bool send_early(bool may_stage);
  void enter(Time now);
  void wake_readers();
  bool learn_entry();
  bool may_vote() const;
  bool may_vote_early() const;
  void cast_vote(Time now);
  bool learn_decision();
  void finish(VoteMessage decision, Time ready_at);
  void stop(Closing closing);
  bool leave();

  const StepParts& parts_;
  Neighbourhood& neighbours_;
  VoteMessage vote_;
  const Schedule* schedule_;
  Loans::Loan send_loan_;
  Loans::Loan receive_loan_;
  RegionId region_;

  State state_ = State::released;
  std::uint64_t mark_ = UINT64_MAX;
  Fraction ready_;
  std::uint64_t ready_mark_ = 0;
  Fraction leaving_;  ///< What is ready, and has nothing to wait for but its copy.
  std::uint64_t faulted_in_ = 0;
  std::uint64_t staged_ = 0;
  std::uint64_t packed_ = 0;
  bool is_marked_ = false;
  bool all_entered_ = false;
  bool agreed_ = true;
  bool has_stopped_ = false;
  bool complained_ = false;
  Outflow::Share outflow_;
  std::optional<Transfer> transfer_;
  std::optional<Leader> leader_;

  VoteMessage decision_;
  std::function<bool(Time)> is_held_;
  Time started_at_;
  Time ready_at_;
  Time voted_at_;
};

}  // namespace landfall
