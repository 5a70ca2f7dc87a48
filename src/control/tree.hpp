#pragma once

#include "control/links.hpp"
#include "control/tally.hpp"

namespace landfall {

/// Carries votes up and decisions down: ranks to their engine, engines along a k-nomial tree.
class Tree {
 public:
  /// `on_commit` hears of each committed step before any rank does.
  Tree(const Node& node, Links& links, std::function<void(const Paper&)> on_commit);

  /// Takes the local ranks' votes. True if there were any.
  bool collect(Time now);
  /// Lets the local members that have the same arguments send to `node`.
  void receive_grant(int node, const Ballot& ballot);
  void receive_vote(int child, Paper paper);
  /// Sends complete sums up or, at the root, decides.
  void advance(Time now);
  /// Passes a decision to the children and the local ranks. Ignores one that is not awaited.
  void decide(const Paper& decision, Time now);

  /// The steps that may have been committed without this engine hearing of it.
  std::vector<StepId> undecided() const;
  /// Tells the local ranks alone.
  void adopt(const Paper& decision, Time now);

  /// One line for each step that has newly waited `patience` for somebody's vote.
  std::vector<std::string> long_waits(Time now, Duration patience);

 private:
  using Key = std::pair<StepId, Phase>;

  struct Entry {
    Tally tally;
    std::vector<std::pair<int, Arguments>> grants;
    Time first_seen = kNever;
    bool reported = false;
  };

  void open_grants(const Entry& entry, Slot& slot, int local, Time now);
  void pass_grant(const Tally::Voter& voter, int node, const Arguments& arguments);
  void tell_voters(const Tally& tally, const Paper& decision, Time now);

  const Node& node_;
  Links& links_;
  std::function<void(const Paper&)> on_commit_;
  std::map<Key, Entry> entries_;
  std::vector<Key> complete_;
  std::map<std::uint64_t, std::uint64_t> last_ready_;  ///< By context. Earlier grants are stale.
};

}  // namespace landfall
