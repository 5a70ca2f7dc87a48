#include "api/team_state.hpp"

#include "api/binding.hpp"
#include "api/request.hpp"
#include "base/scope_exit.hpp"

namespace landfall {

Team::State::State(std::shared_ptr<Session> session, std::uint64_t context,
                   const std::vector<int>& members)
    : session_(std::move(session)),
      table_(session_->memory(), Membership::table_bytes(members.size())),
      membership_(session_->job(), session_->rank(), members, session_->memory().base(),
                  table_.offset()),
      context_(context) {}

void Team::State::step(Blueprint& blueprint, std::span<std::byte> values) {
  const VoteHeader& ballot = blueprint.descriptor.ballot;
  Session::Call call(*session_, to_string(ballot.arguments.operation), steps_ + 1);
  if (in_call_) throw Error(Code::invalid_argument, "two threads are in calls of the same team");
  in_call_ = true;
  const ScopeExit leaves_call([&] { in_call_ = false; });

  call.flush_all();
  call.steps().check_send(blueprint.footprint);
  Request request(*session_, call, membership_, blueprint, {context_, steps_ + 1}, values);
  ++steps_;
  if (ballot.is_last == 0) request.start(call);
  request.wait(call, values);
}

void Team::State::vote(const Arguments& arguments, std::span<std::byte> values,
                       const SizeSignature& balance) {
  Blueprint blueprint = membership_.describe_vote(arguments, values.size(), balance);
  step(blueprint, values);
}

void Team::State::exchange(const Exchange& exchange, std::optional<Arguments> arguments) {
  Binding binding(*session_, membership_, exchange, Binding::Use::once);
  if (arguments) binding.blueprint().descriptor.ballot.arguments = *arguments;
  step(binding.blueprint());
  binding.deliver();
}

}  // namespace landfall
