#pragma once

#include "collective/parts.hpp"
#include "collective/slots.hpp"
#include "vote/ballot.hpp"

namespace landfall {

/// What a node's first member does for the others in one step: it sums their votes in its slot.
/// Then it runs the node's Ballot, or has the Teller do that.
class Leader {
 public:
  /// `inbox` gets the other leaders' messages.
  Leader(const StepParts& parts, Neighbourhood& neighbours, const StepId& id,
         const std::vector<VoteMessage>& inbox)
      : parts_(parts), neighbours_(neighbours), id_(id), inbox_(inbox) {}

  /// True if it has a new result.
  bool advance(Time now);
  /// When advance() next has something to do unprompted.
  Time deadline() const { return ballot_ ? ballot_->deadline() : kNever; }
  bool needs_socket() const;
  /// The nodes whose entry vote this one waits for.
  std::vector<int> awaited_nodes() const;

 private:
  HopCost last_hop() const;
  void sum_neighbours();
  void begin_ballot(Time now);
  void show_team();
  void tell_teller(BlockOrder::Kind kind);

  const StepParts& parts_;
  Neighbourhood& neighbours_;
  StepId id_;
  const std::vector<VoteMessage>& inbox_;

  bool all_have_entered_ = false;
  bool all_have_voted_ = false;
  std::optional<Ballot> ballot_;
};

}  // namespace landfall
