#pragma once

#include "transport/transport.hpp"
#include "vote/tally.hpp"
#include "vote/vote_log.hpp"

namespace landfall {

/// One node's part in the votes of one step: it meets the other nodes, and shows the results in the
/// leader's slot. It runs in the leader, or in the node's Teller.
///
/// What leaves behind other data may wait in a queue that nobody sees, for so long that the others
/// take its node for cut off. If a vote did, the decision is shown only once a further vote has
/// confirmed that every node has it. Until then the node can still follow the others' verdict.
///
/// Any other decision is deposited with two nodes before it is shown, and so ahead of the data
/// that follows. If data has come between the vote and the deposits, their receipts confirm it.
class Ballot {
 public:
  /// What it needs of the thread that runs it.
  struct Host {
    const Node& node;
    VoteLog& log;
    Slot& slot;  ///< The leader's.
    int nodes;   ///< Of the team.
    std::span<const Round> rounds;
    std::function<void(int position, Bytes message, LinkNeed need)> send;
    std::function<void()> wake_members;
  };

  /// Call once the leader has shown its sum. `inbox` gets the other nodes' messages.
  Ballot(Host host, const std::vector<VoteMessage>& inbox, Time now);
  Ballot(const Ballot&) = delete;
  Ballot& operator=(const Ballot&) = delete;

  const StepId& id() const { return own_.header.id; }
  std::span<const VoteMessage> inbox() const { return inbox_; }
  void on_members_voted() { members_have_voted_ = true; }
  /// True if it has a new result, and needs another pass. Call it once in a pass at most.
  bool advance(Time now);
  /// When advance() next has something to do unprompted.
  Time deadline() const { return deadline_; }
  /// From then on the slot belongs to the next step.
  bool has_shown_decision() const { return has_shown_decision_; }

 private:
  bool may_be_given_up(Time now) const;
  bool run_entry_vote(Time now);
  bool run_commit_vote(Time now);
  bool run_confirmation();
  bool keep_deposit();
  bool is_watch() const { return own_.header.arguments.operation == Operation::watch; }
  bool may_cast_last_vote();
  bool has_data_beside() const;
  bool count(Tally& tally);
  void send(int position, Bytes message) const;
  void decide(const VoteMessage& decision, Time ready_at);
  void confirm();
  void deposit();
  bool show_once_deposited();
  void show();

  Host host_;
  const std::vector<VoteMessage>& inbox_;
  VoteLogWriter log_;

  VoteMessage own_;  ///< The sum of the node's members.
  Time entry_due_;
  Time voted_at_;
  Time deadline_ = kNever;
  std::optional<Tally> entry_;
  std::optional<Tally> commit_;
  std::optional<Tally> confirmation_;
  const VoteMessage* decision_ = nullptr;  ///< The sum of the entry or the commit vote.
  Time ready_at_;
  std::ptrdiff_t awaited_receipts_ = 0;
  bool members_have_voted_ = false;
  bool has_shown_entry_ = false;
  bool has_deposit_ = false;
  bool has_shown_decision_ = false;
};

}  // namespace landfall
