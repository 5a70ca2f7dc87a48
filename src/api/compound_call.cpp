#include "api/compound_call.hpp"

namespace landfall {

CompoundCall::CompoundCall(Team::State& team, const Arguments& arguments)
    : team_(team), turn_(team), arguments_(arguments) {
  Session::Call(*team.session(), to_string(arguments.operation), team.next_step()).flush_all();
}

bool CompoundCall::vote(std::span<std::byte> values, bool raise) {
  return step(nullptr, values, raise);
}

bool CompoundCall::exchange(const Schedule& schedule, bool raise) {
  return step(&schedule, {}, raise);
}

bool CompoundCall::step(const Schedule* schedule, std::span<std::byte> values, bool raise) {
  VoteHeader header =
      vote_for(arguments_, schedule != nullptr ? schedule->shape().balance : SizeSignature{});
  header.raised = raise ? 1 : 0;
  try {
    const VoteHeader decision = team_.step(turn_, header, schedule, values);
    ++arguments_.part;
    return decision.raised != 0;
  } catch (const Error& error) {
    // Another thread may have opened a plan over the buffer.
    fail(error);
  }
}

Schedule CompoundCall::schedule(const Exchange& exchange) const try {
  return team_.schedule(exchange);
} catch (const Error& error) {
  fail(error);
}

/// Call it from the handler of `error`. Once the other members are halfway through, it ends the
/// job.
void CompoundCall::fail(const Error& error) const {
  if (arguments_.part == 0) throw;
  team_.end_halfway(to_string(arguments_.operation), error);
}

}  // namespace landfall
