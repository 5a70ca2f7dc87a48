#pragma once

#include "api/team_state.hpp"

namespace landfall {

/// A call that takes several steps of a team. It holds the team until it ends, and numbers its
/// parts. Once the first has run it cannot be refused, so get all memory before that.
class CompoundCall {
 public:
  /// Flushes, since the call may read its caller's memory before any step would.
  CompoundCall(Team::State& team, const Arguments& arguments);

  /// After the first step, a refusal ends the job.
  Schedule schedule(const Exchange& exchange) const;

  // Each returns whether any member gave `raise`.

  /// `values` are replaced by their reduction.
  bool vote(std::span<std::byte> values = {}, bool raise = false);
  bool exchange(const Schedule& schedule, bool raise = false);

 private:
  bool step(const Schedule* schedule, std::span<std::byte> values, bool raise);
  [[noreturn]] void fail(const Error& error) const;

  Team::State& team_;
  Team::State::Turn turn_;
  Arguments arguments_;
};

}  // namespace landfall
