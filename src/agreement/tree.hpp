#pragma once

#include "agreement/links.hpp"
#include "agreement/tally.hpp"

namespace landfall {

/// Carries votes up and decisions down: ranks to their engine, engines along a k-nomial tree.
class Tree {
 public:
  /// `on_commit` hears of each committed step before any rank does.
  Tree(const Node& node, Links& links, std::function<void(const VoteMessage&)> on_commit);

  /// Takes the local ranks' votes. True if there were any.
  bool collect();
  void receive_vote(int child, VoteMessage paper);
  /// Sends complete sums up or, at the root, decides.
  void advance(Time now);
  /// Passes a decision to the children and the local ranks. Ignores one that is not awaited.
  void decide(const VoteMessage& decision, Time now);

  /// The steps that may have been committed without this engine hearing of it.
  std::vector<StepId> undecided() const;
  /// Tells the local ranks alone.
  void adopt(const VoteMessage& decision, Time now);

  /// One line for each step that has newly waited `patience` for somebody's vote.
  std::vector<std::string> long_waits(Time now, Duration patience);

 private:
  using Key = std::pair<StepId, Phase>;

  struct Entry {
    Tally tally;
    Time first_seen = kNever;
    bool reported = false;
  };

  void tell_voters(const Tally& tally, const VoteMessage& decision, Time now);

  const Node& node_;
  Links& links_;
  std::function<void(const VoteMessage&)> on_commit_;
  std::map<Key, Entry> entries_;
  std::vector<Key> complete_;
};

}  // namespace landfall
