#pragma once

#include "launcher/restart/restart_budget.hpp"

namespace landfall {

/// This launcher's vote and its record on the local disk, and on node 0 the roll.
class VoteKeeper : AgreementPart {
 public:
  VoteKeeper(LauncherState& state, const RestartBudget& budget)
      : AgreementPart(state), budget_(budget) {}

  /// Before that plan is accepted.
  void note_plan(const AttemptPlan& plan);
  void lend_vote(const AttemptPlan& plan);
  void recall_vote();
  Voters list_proxies() const;
  void inform_successor();

  void keep_roll();
  /// Whether all members of the running attempt know who votes on the next. Until then, the loss of
  /// one may leave too few votes, so the ranks wait.
  bool has_settled_votes() const;

  /// Only of the vote with the id that it has now.
  void note_recorded(const Vote& vote);
  /// The vote cannot be recorded, and no rank runs here. Returns whether the job can go on all the
  /// same. If the vote has a new id then, it must not be written to the disk.
  bool do_without_disk();
  void watch_disk();
  void await_records();
  void spare_followers();
  Duration record_awaited_at() const { return record_awaited_at_; }
  /// Whether a plan or its ranks may be waiting for the vote to be recorded.
  bool is_record_awaited() const;
  /// Whether attempts have waited too long for the vote to be recorded.
  bool has_hung_disk() const;

 private:
  /// This launcher's vote is lent to a plan.
  struct Loan {
    AttemptPlan plan;
    std::uint32_t started_before = 0;  ///< As in Vote.
  };

  bool have_all_members_the_roll() const;
  const Roll& roll_in_use() const;
  bool is_old_record_enough() const;
  bool are_recorded_votes_enough() const;
  void renounce_vote();

  const RestartBudget& budget_;
  std::optional<Loan> loan_;
  /// The members of the attempt with this ballot have since accepted plans only all together.
  std::uint32_t same_members_since_ = 0;
  std::uint32_t renounced_at_ = 0;  ///< Its ballot when it gave up its vote.
  Vote on_disk_;
  bool has_lost_disk_ = false;
  Duration recorded_at_{};
  Duration record_awaited_at_{};
};

}  // namespace landfall
