#include "api/compound_call.hpp"

#include "api/binding.hpp"

namespace landfall {

bool CompoundCall::vote(std::span<std::byte> values, bool raise) {
  Blueprint blueprint = team_.membership().describe_vote(arguments_, values.size());
  return step(blueprint, values, raise);
}

bool CompoundCall::exchange(Binding& binding, bool raise) {
  const bool raised = step(binding.blueprint(), {}, raise);
  binding.deliver();
  return raised;
}

bool CompoundCall::step(Blueprint& blueprint, std::span<std::byte> values, bool raise) {
  VoteHeader& header = blueprint.descriptor.ballot;
  header.arguments = arguments_;
  header.raised = raise ? 1 : 0;
  try {
    const VoteHeader decision = team_.step(turn_, blueprint, values);
    ++arguments_.part;
    return decision.raised != 0;
  } catch (const Error& error) {
    if (arguments_.part == 0 || error.ends_job() || error.code() == Code::mismatch) throw;
    // Another thread has opened a plan over the buffer. The other members are halfway through.
    Session::Call call(*team_.session(), Session::Call::Finishing{});
    call.abort(std::string(to_string(arguments_.operation)) + " cannot go on: " + error.what());
    call.fail();
  }
}

}  // namespace landfall
