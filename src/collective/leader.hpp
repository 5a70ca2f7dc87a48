#pragma once

#include "collective/parts.hpp"
#include "collective/slots.hpp"
#include "vote/tally.hpp"

namespace landfall {

/// What a node's first member does for the others in one step: it sums their votes, meets the other
/// nodes' leaders, and shows the results in its slot.
///
/// What leaves behind other data may wait in a queue that nobody sees, for so long that the others
/// take its node for cut off. If a vote did, the decision is shown only once a further vote has
/// confirmed that every node has it. Until then the node can still follow the others' verdict.
///
/// Any other decision is deposited with two leaders before it is shown, and so ahead of the data
/// that follows. If data has come between the vote and the deposits, their receipts confirm it.
class Leader {
 public:
  /// `inbox` gets the other leaders' messages.
  Leader(const StepParts& parts, Neighbourhood& neighbours, const StepId& id,
         const std::vector<VoteMessage>& inbox)
      : parts_(parts),
        neighbours_(neighbours),
        id_(id),
        inbox_(inbox),
        log_(parts.node, parts.local, neighbours.own()) {}

  /// True if it has shown a result.
  bool advance(Time now);
  /// When advance() next has something to do unprompted.
  Time deadline() const { return deadline_; }
  /// The nodes whose entry vote this one waits for.
  std::vector<int> awaited_nodes() const;

 private:
  void sum_neighbours(Time now);
  bool run_entry_vote(Time now);
  bool run_commit_vote(Time now);
  bool run_confirmation();
  bool keep_deposit();
  bool is_watch() const { return own_->header.arguments.operation == Operation::watch; }
  bool may_cast_last_vote();
  bool has_data_beside() const;
  bool count(Tally& tally);
  void send(int position, Bytes message) const;
  void decide(const VoteMessage& decision, Time ready_at);
  void confirm();
  void deposit();
  bool show_once_deposited();
  void show();

  const StepParts& parts_;
  Neighbourhood& neighbours_;
  StepId id_;
  const std::vector<VoteMessage>& inbox_;
  VoteLogWriter log_;

  std::optional<VoteMessage> own_;  ///< The node's sum, once all its members have entered.
  std::int64_t own_outflow_ = 0;
  Time last_entered_at_;
  Time entry_due_ = kNever;
  Time voted_at_;
  Time deadline_ = kNever;
  std::optional<Tally> entry_;
  std::optional<Tally> commit_;
  std::optional<Tally> confirmation_;
  const VoteMessage* decision_ = nullptr;  ///< The sum of the entry or the commit vote.
  Time ready_at_;
  std::ptrdiff_t awaited_receipts_ = 0;
  bool has_shown_entry_ = false;
  bool has_deposit_ = false;
};

}  // namespace landfall
