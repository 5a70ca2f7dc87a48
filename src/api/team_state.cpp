#include "api/team_state.hpp"

namespace landfall {
namespace {

const char* name_of(const Exchange& exchange) { return to_string(operation_of(exchange.pattern)); }

}  // namespace

Team::State::Turn::Turn(State& team) : team_(team) {
  team.session_->check_not_forked();
  if (team.in_call_.exchange(true))
    throw Error(Code::invalid_argument, "two threads are in calls of the same team");
}

Team::State::State(std::shared_ptr<Session> session, std::shared_ptr<DeadlockDetector> detector,
                   std::uint64_t context, const std::vector<int>& members, Workspace room)
    : session_(std::move(session)),
      detector_(std::move(detector)),
      membership_(std::make_shared<Membership>(session_->job(), session_->rank(), members)),
      context_(context) {
  Session::Call(*session_, Session::Call::Finishing{})
      .steps()
      .add(context, membership_, std::move(room));
}

std::shared_ptr<Team::State> Team::State::make_named(std::uint64_t name, bool is_unique,
                                                     const std::vector<int>& members) {
  { const Session::Call checks_the_job(*session_); }
  Workspace room(session_->memory(), sizeof(Slot));
  const std::scoped_lock lock(naming_);
  std::uint64_t only_use = 0;
  std::uint64_t& uses = is_unique ? only_use : uses_of_name_[name];
  auto team = std::make_shared<State>(session_, detector_, hash_of(context_, 0, name, uses),
                                      members, std::move(room));
  ++uses;
  return team;
}

Schedule Team::State::schedule(const Exchange& exchange, bool is_plan) const {
  session_->check_not_forked();
  return numbering_errors(name_of(exchange), [&]() -> Schedule {
    return {*membership_, exchange, session_->memory(), session_->job().heap_bytes, is_plan};
  });
}

void Team::State::end_halfway(const char* call, const Error& error) const {
  if (error.ends_job() || error.code() == Code::mismatch) throw;
  Session::Call ending(*session_, call, next_step(), Session::Call::Finishing{});
  ending.abort(std::string(call) + " cannot go on: " + error.what());
  ending.fail();
}

Request Team::State::start(const Turn&, Session::Call& call, VoteHeader vote,
                           const Schedule* schedule, Bytes values) {
  if (schedule != nullptr) claims_of(call).check_send(*schedule);
  vote.id = {context_, next_step()};
  Request request(*session_, call, *membership_, vote, schedule);
  ++steps_;
  request.start(call, values);
  return request;
}

VoteHeader Team::State::step(const Turn& turn, const VoteHeader& vote, const Schedule* schedule,
                             std::span<std::byte> values) {
  const Operation operation = vote.arguments.operation;
  // To the program, both votes of leaving are one step.
  const bool is_second = operation == Operation::leave;
  Session::Call call(*session_, to_string(operation), next_step() - (is_second ? 1 : 0));
  using WaitKind = DeadlockDetector::Kind;
  const DeadlockDetector::Wait wait(
      *detector_, call,
      is_second || operation == Operation::parting ? WaitKind::leave : WaitKind::step,
      to_string(operation));
  return start(turn, call, vote, schedule, values).wait(call, values, [&] { wait.look(); });
}

void Team::State::vote(const Arguments& arguments, std::span<std::byte> values) {
  step(Turn(*this), vote_for(arguments), nullptr, values);
}

void Team::State::exchange(const Exchange& exchange) {
  session_->check_not_forked();
  KeptSchedules& kept = session_->kept_schedules();
  auto entry = numbering_errors(
      name_of(exchange), [&] { return kept.take(membership_, exchange, session_->memory()); });
  const Shape& shape = entry->schedule.shape();
  step(Turn(*this), vote_for(shape.arguments, shape.balance), &entry->schedule);
  kept.keep(std::move(entry));
}

}  // namespace landfall
