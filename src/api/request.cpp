#include "api/request.hpp"

#include <fmt/format.h>

#include "collective/mismatch.hpp"

namespace landfall {
namespace {

const Descriptor& numbered(Blueprint& blueprint, StepId id) {
  blueprint.descriptor.ballot.id = id;
  return blueprint.descriptor;
}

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

Request::Request(Session& session, Session::Call& call, const Membership& team,
                 Blueprint& blueprint, StepId id, Bytes values, bool unattended)
    : session_(session),
      team_(team),
      slot_(call.steps().open(numbered(blueprint, id), blueprint.footprint, values, unattended)),
      called_at_(clock_now()) {}

void Request::start(Session::Call& call) {
  // The lane empties a full ring at once, and rings no bell for it.
  while (!call.steps().can_start() && !session_.is_over()) std::this_thread::yield();
  called_at_ = clock_now();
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

void Request::wait(Session::Call& call, std::span<std::byte> values) {
  call.steps().slot(slot_).unattended.store(0);
  closing_on_error(call.steps(), slot_, [&] {
    call.await([&] { return call.steps().is_decided(slot_); }, [&] { check_nobody_left(call); });
    return true;
  });
  conclude(call, values);
}

void Request::conclude(Session::Call& call, std::span<std::byte> values) {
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
  if (decision.arguments.operation != Operation::join) call.last_step() = report;
  call.timeline().record(session_.node(), slot_, decision.arguments.operation, called_at_, report);
}

std::optional<int> Request::leaving_member() const {
  const auto& leaving = session_.status().leaving;
  if (std::all_of(leaving.begin(), leaving.begin() + divide_up(session_.job().ranks, 64),
                  [](const auto& word) { return word.load() == 0; })) {
    return std::nullopt;
  }
  for (const int rank : team_.members()) {
    if ((leaving[rank / 64].load() >> rank % 64 & 1) != 0) return rank;
  }
  return std::nullopt;
}

/// A member that is leaving will never take part. In the world's own steps the tree finds that out.
void Request::check_nobody_left(Session::Call& call) {
  const VoteHeader& ballot = call.steps().slot(slot_).descriptor.ballot;
  if (ballot.id.context == kWorldContext) return;
  const std::optional<int> rank = leaving_member();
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
  const auto wait_for = [&](auto done) {
    while (!done() && !session_.is_over())
      std::this_thread::sleep_for(std::chrono::microseconds(20));
  };
  call.await_unlocked([&] { wait_for([&] { return session_.queues().votes.empty(); }); });
  call.steps().close(slot_);
  // A lane that saw the window open is done with it by the end of its pass.
  call.await_unlocked([&] {
    for (int lane = 0; lane < session_.job().lanes; ++lane) {
      const std::atomic<std::uint64_t>& pass = session_.status().threads[lane].pass;
      const std::uint64_t seen = pass.load();
      wait_for([&] { return seen % 2 == 0 || pass.load() != seen; });
    }
  });
}

}  // namespace landfall
