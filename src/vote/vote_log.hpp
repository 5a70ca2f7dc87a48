#pragma once

#include <functional>
#include <map>

#include "shm/node.hpp"
#include "shm/slot.hpp"
#include "vote/vote_message.hpp"

// Ballots decide steps, but control threads settle them after a failure. So a ballot first writes
// to its log, then looks for a halt, and only then acts. The control thread first halts the node,
// and then reads the logs. It therefore knows all that a ballot has done, and neither ever waits
// for the other.

namespace landfall {

/// Lets the node's members of a step see its decision, in their leader's slot.
void show_decision(Slot& slot, const VoteMessage& decision, Time ready_at);

/// Who may be waiting for a node to decide a step.
enum class Waiter : std::uint8_t { own_call, other_node, nobody };

/// A Ballot's end of a log, for the team or plan of one slot.
class VoteLogWriter {
 public:
  VoteLogWriter(const Node& node, VoteLog& log, const Slot& slot)
      : node_(node), log_(log), slot_(slot.offset) {}

  /// For two votes, and a decision of each kind. False only while the engine is paused.
  bool has_room() const;

  /// The node begins an entry vote that cannot decide the step.
  void note_entry(const StepId& id);

  // Each returns false if the node has halted, and the ballot must not go on.

  /// The node's last vote is about to leave, so others may decide the step.
  bool note_vote(const StepId& id, Waiter waiter = Waiter::own_call);
  /// The node has a decision that it shows to nobody yet. The step stays in doubt.
  bool note_unconfirmed(const VoteMessage& decision);
  bool note_decision(const VoteMessage& decision);

 private:
  bool write(Bytes record, bool is_urgent);

  const Node& node_;
  VoteLog& log_;
  std::uint64_t slot_;
};

/// What an engine knows of its ranks' steps, from their logs.
class VoteLedger {
 public:
  explicit VoteLedger(const Node& node) : node_(node), unshown_(2 * node.ranks.size()) {}

  void read_logs(const std::function<void(const VoteMessage&)>& on_decision);
  /// The steps that may have been decided without this node hearing of it, or confirming it.
  std::vector<StepId> undecided() const;
  /// The votes that later reads find get this date, which was known before the last read.
  void date_later_votes(Time date) { date_ = date; }
  /// Of a step that is undecided().
  Time date_of_vote(const StepId& id) const { return in_doubt_.at(id.context).date; }
  /// For how long the oldest undecided step that a call may wait for has been seen by this
  /// function.
  Duration longest_doubt(Time now, bool other_nodes_wait);
  /// The steps that wait for any vote, and that this function has seen to do so for `least`.
  StepFilter open_steps(Time now, Duration least);
  /// Tells the ranks how their open steps were decided, given the decisions that others know of.
  /// It writes them where the leaders would have, so that there is room for any number.
  void publish_verdict(std::span<const VoteMessage> decisions) const;

 private:
  struct SlotPlace {
    std::size_t local;
    std::uint64_t offset;
  };
  struct Doubt {
    std::uint64_t step;
    SlotPlace slot;
    Waiter waiter;
    Time date;
    Time since = kNever;
  };
  struct Entry {
    std::uint64_t step;
    Time since = kNever;
  };
  struct Unshown {
    VoteMessage decision;
    SlotPlace slot;
  };

  void read_log(VoteLog& log, std::size_t local, std::vector<Unshown>& unshown,
                const std::function<void(const VoteMessage&)>& on_decision);
  void show(const SlotPlace& place, const VoteMessage& decision) const;

  const Node& node_;
  Time date_;
  std::map<std::uint64_t, Doubt> in_doubt_;  ///< By context.
  std::map<std::uint64_t, Entry> entries_;   ///< Likewise, of steps that are not yet in doubt.
  /// By log: the decisions that its writer may not have shown to the node's ranks. That is its
  /// last one, and from the halt on, when it shows none, the last of each team or plan.
  std::vector<std::vector<Unshown>> unshown_;
};

}  // namespace landfall
