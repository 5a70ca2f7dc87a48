#pragma once

#include "failure/verdict_state.hpp"
#include "shm/node_status.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// What an engine knows of one step of its state.
struct StepFate {
  StepId id;
  bool is_asked = false;  ///< Some member has it in doubt.
  bool is_own = false;    ///< This node has.
  bool is_decided = false;
  std::optional<VoteMessage> decision{};
  /// While the decision is missing: a node that has it, and the contact that first said so.
  int holder = 0;
  int teller = 0;
  Time voted_after{};  ///< See Alarm::Step.

  bool is_missing() const { return is_decided && !decision; }
};

/// What an engine knows so far. FailureAgreement writes it, and VerdictSender spreads it.
struct Verdict {
  std::optional<Cause> cause;
  VerdictState state;
  int version = 0;              ///< Counts the changes of the state.
  std::vector<StepFate> fates;  ///< New ones are appended.
  std::size_t asked = 0;        ///< Of the fates.
  /// Counts on with each piece of news for any member, of which there are only so many.
  std::uint32_t progress = 0;
  /// Counts on whenever a member is seen on its way to the same state, so that all wait for it.
  std::uint32_t motion = 0;
  Duration lag{};  ///< The longest that a flood has taken between any two members.

  bool stands() const { return state.holders == state.members; }
};

}  // namespace landfall
