#include "api/team_state.hpp"

#include "api/binding.hpp"

namespace landfall {

Team::State::Turn::Turn(State& team) : team_(team) {
  team.session_->check_not_forked();
  if (team.in_call_.exchange(true))
    throw Error(Code::invalid_argument, "two threads are in calls of the same team");
}

Team::State::State(std::shared_ptr<Session> session, std::shared_ptr<DeadlockDetector> detector,
                   std::uint64_t context, const std::vector<int>& members, Lease table)
    : session_(std::move(session)),
      detector_(std::move(detector)),
      table_(table ? std::move(table)
                   : Lease(session_->memory(), Membership::table_bytes(members.size()))),
      membership_(session_->job(), session_->rank(), members, session_->memory().base(),
                  table_.offset()),
      context_(context) {}

VoteHeader Team::State::step(const Turn&, Blueprint& blueprint, std::span<std::byte> values) {
  const VoteHeader& ballot = blueprint.descriptor.ballot;
  const Operation operation = ballot.arguments.operation;
  Session::Call call(*session_, to_string(operation), steps_ + 1);
  call.flush_all();
  call.steps().check_send(blueprint.footprint);
  Request request(*session_, call, membership_, blueprint);
  request.enter(call, {context_, ++steps_}, values);
  if (ballot.is_last == 0) request.start(call);
  using Kind = DeadlockDetector::Kind;
  const DeadlockDetector::Wait wait(*detector_, call,
                                    operation == Operation::leave ? Kind::leave : Kind::step,
                                    to_string(operation));
  return request.wait(call, values, [&] { wait.look(); });
}

void Team::State::vote(const Arguments& arguments, std::span<std::byte> values,
                       const SizeSignature& balance) {
  Blueprint blueprint = membership_.describe_vote(arguments, values.size(), balance);
  step(Turn(*this), blueprint, values);
}

void Team::State::exchange(const Exchange& exchange, std::optional<Arguments> arguments) {
  Binding binding(*session_, membership_, exchange, Binding::Use::once);
  if (arguments) binding.blueprint().descriptor.ballot.arguments = *arguments;
  step(Turn(*this), binding.blueprint());
  binding.deliver();
}

}  // namespace landfall
