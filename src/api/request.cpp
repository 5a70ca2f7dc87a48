#include "api/request.hpp"

#include <fmt/format.h>

#include "collective/mismatch.hpp"

namespace landfall {
namespace {

/// Runs `body`, and closes the slot if that throws.
template <class Body>
bool closing_on_error(Steps& steps, Steps::SlotIndex slot, Body body) {
  try {
    return body();
  } catch (...) {
    steps.close(slot);
    throw;
  }
}

}  // namespace

std::optional<int> leaving_member(const Session& session, const Membership& team) {
  const auto& leaving = session.status().leaving;
  if (std::all_of(leaving.begin(), leaving.begin() + divide_up(session.job().ranks, 64),
                  [](const auto& word) { return word.load() == 0; })) {
    return std::nullopt;
  }
  for (const int rank : team.members()) {
    if ((leaving[rank / 64].load() >> rank % 64 & 1) != 0) return rank;
  }
  return std::nullopt;
}

Request::Request(Session& session, Session::Call& call, const Membership& team,
                 const Blueprint& blueprint, bool unattended)
    : session_(session),
      team_(team),
      slot_(call.steps().reserve(blueprint.descriptor, blueprint.footprint, unattended)) {}

void Request::enter(Session::Call& call, StepId id, Bytes values) {
  called_at_ = clock_now();
  call.steps().slot(slot_).descriptor.ballot.id = id;
  call.steps().enter(slot_, values);
}

void Request::start(Session::Call& call) {
  // The lane empties a full ring at once, and rings no bell for it.
  while (!call.steps().can_start() && !session_.is_over()) std::this_thread::yield();
  started_ = true;
  if (call.steps().can_start()) call.steps().start(slot_);
}

bool Request::test(Session::Call& call) {
  const bool decided = closing_on_error(call.steps(), slot_, [&] {
    if (call.test([&] { return call.steps().is_decided(slot_); })) return true;
    check_nobody_left(call);
    return false;
  });
  if (decided) conclude(call, {});
  return decided;
}

VoteHeader Request::wait(Session::Call& call, std::span<std::byte> values,
                         const std::function<void()>& meanwhile) {
  call.steps().slot(slot_).unattended.store(0);
  closing_on_error(call.steps(), slot_, [&] {
    call.await([&] { return call.steps().is_decided(slot_); },
               [&] {
                 check_nobody_left(call);
                 meanwhile();
               });
    return true;
  });
  return conclude(call, values);
}

VoteHeader Request::conclude(Session::Call& call, std::span<std::byte> values) {
  const Slot& slot = call.steps().slot(slot_);
  const VoteHeader decision = slot.decision;
  const Time now = clock_now();
  const Time ready_at = std::clamp(slot.ready_at, called_at_, now);
  const Time voted_at = std::clamp(call.steps().voted_at(slot_).value_or(ready_at), ready_at, now);
  const StepReport report{decision.id.step, ready_at - called_at_, voted_at - ready_at,
                          now - voted_at, slot.last_rank};
  if (decision.agreed()) std::copy_n(slot.values.begin(), values.size(), values.begin());
  call.steps().close(slot_);
  if (!decision.agreed()) throw mismatch_error(decision, team_.members());
  if (decision.arguments.operation == Operation::watch) return decision;
  if (decision.arguments.operation != Operation::join) call.last_step() = report;
  call.timeline().record(session_.node(), slot_, decision.arguments.operation, called_at_, report);
  return decision;
}

/// A member that is leaving will never take part. In the world's own steps the tree finds that out.
void Request::check_nobody_left(Session::Call& call) {
  const VoteHeader& ballot = call.steps().slot(slot_).descriptor.ballot;
  if (ballot.id.context == kWorldContext) return;
  const std::optional<int> rank = leaving_member(session_, team_);
  if (!rank) return;
  // It may have left rightly, on a decision that is still on its way here. Before our last vote
  // that can only be a mismatch, which is not worth a long wait.
  const bool may_be_committed = ballot.is_last != 0 || call.steps().voted_at(slot_);
  const Duration silence = session_.job().silence;
  if (!since_leaving_) since_leaving_.emplace(clock_now());
  if (since_leaving_->look(clock_now()) < (may_be_committed ? 4 * silence : silence / 4)) return;
  call.abort(fmt::format("its {} waits for rank {}, which is leaving the job",
                         to_string(ballot.arguments.operation), *rank));
}

void Request::withdraw(Session::Call& call) {
  // The engine reads the slot when it takes a vote.
  call.await_unlocked([&] {
    while (!session_.queues().votes.empty() && !session_.is_over())
      std::this_thread::sleep_for(std::chrono::microseconds(20));
  });
  call.steps().close(slot_);
}

}  // namespace landfall
