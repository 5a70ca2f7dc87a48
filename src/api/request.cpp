#include "api/request.hpp"

#include <fmt/format.h>

#include "api/team_state.hpp"
#include "collective/mismatch.hpp"

namespace landfall {
namespace {

/// Runs `body`, and closes the step if that throws, which it does only once the job is over.
template <class Body>
bool closing_on_error(Session::Call& call, Step& step, Body body) {
  try {
    return call.aborting_without_heap(body);
  } catch (...) {
    call.steps().close(step);
    throw;
  }
}

bool has_leaver(const VoteHeader& decision) {
  return decision.arguments.operation == Operation::parting ||
         (decision.dissenter >= 0 && decision.dissent.operation == Operation::parting);
}

/// Whether a decision that `rank` has may take any time to get here. A leader on its way may live
/// and not read its socket, or a port on its way be slow.
bool may_be_held_up(const Session& session, int rank) {
  return session.job().places[rank].node != session.node() &&
         session.status().holds_up_votes.load(std::memory_order_relaxed);
}

}  // namespace

std::optional<int> leaving_member(const Session& session, const Membership& team,
                                  std::optional<std::uint64_t> plan) {
  const Leavers& leavers = session.status().leavers;
  if (leavers.is_empty(session.job().ranks)) return std::nullopt;
  for (const int rank : team.members()) {
    if (leavers.has_rank(rank) && !(plan && leavers.may_have_farewell(rank, *plan))) return rank;
  }
  return std::nullopt;
}

Request::Request(Session& session, Session::Call& call, const Membership& team,
                 const VoteHeader& vote, const Schedule* schedule)
    : session_(session), team_(team), step_(call.aborting_without_heap([&]() -> Step& {
        if (schedule != nullptr) claims_of(call).check_receive(*schedule);
        return call.steps().open(vote, schedule);
      })) {}

void Request::mark_ready(Session::Call& call, Fraction ready) {
  call.aborting_without_heap(
      [&] { call.steps().mark_ready(step_, ready, call.one_sided().mark()); });
}

void Request::start(Session::Call& call, Bytes values) {
  is_started_ = true;
  call.aborting_without_heap(
      [&] { call.steps().start(step_, values, call.one_sided().mark(), clock_now()); });
}

bool Request::test(Session::Call& call) {
  const bool decided = closing_on_error(call, step_, [&] {
    if (call.test([&] { return is_decided(); })) return true;
    call.activity().on_test();
    check_nobody_left(call);
    return false;
  });
  if (decided) call.aborting_without_heap([&] { conclude(call, {}, clock_now()); });
  return decided;
}

VoteHeader Request::wait(Session::Call& call, std::span<std::byte> values,
                         const std::function<void()>& meanwhile) {
  call.timeline().begin_wait();
  // A root or leader sends and copies in the first and last pass, which is no work of the program.
  Time now = clock_now();
  const ActivityLog::Waiting counted(call.activity(), now);
  closing_on_error(call, step_, [&] {
    call.await([&] { return is_decided(); },
               [&] {
                 check_nobody_left(call);
                 // This wait now has its own deadline, and a better diagnosis than "deadlock".
                 if (!since_leaving_) meanwhile();
               });
    return true;
  });
  now = clock_now();
  return call.aborting_without_heap([&] { return conclude(call, values, now); });
}

void Request::poll(Session::Call& call) {
  Time now = clock_now();
  const ActivityLog::Waiting counted(call.activity(), now);
  closing_on_error(call, step_, [&] { return call.poll(), true; });
  now = clock_now();
}

void Request::withdraw(Session::Call& call) {
  step_.withdraw();
  closing_on_error(call, step_, [&] {
    call.await([&] { return step_.has_given_back() || session_.is_over(); });
    return true;
  });
  call.steps().close(step_);
}

VoteHeader Request::conclude(Session::Call& call, std::span<std::byte> values, Time now) {
  const VoteHeader decision = step_.decision().header;
  const bool is_leaving = step_.vote().arguments.operation == Operation::parting;
  const Time started_at = step_.started_at();
  const StepReport report = step_.report(now);
  if (decision.agreed()) std::ranges::copy(step_.decision().values, values.begin());
  call.steps().close(step_);
  if (!decision.agreed()) {
    // A rank whose leaving fails aborts the job. No reaction to this error may overtake that.
    if (!is_leaving && has_leaver(decision)) {
      call.await_end();
      call.report();
    }
    throw mismatch_error(decision, team_.members());
  }
  if (decision.arguments.operation == Operation::watch ||
      decision.arguments.operation == Operation::leave)
    return decision;
  if (decision.arguments.operation != Operation::join) call.last_step() = report;
  call.activity().on_step(decision.arguments.operation, team_.size(),
                          report.last_rank == session_.rank(), started_at, now);
  call.timeline().record(session_.node(), decision.id.context, decision.arguments.operation,
                         started_at, report);
  session_.memory().tidy(now);
  return decision;
}

/// A member that is leaving will never take part. In the world's own steps the votes find that out.
void Request::check_nobody_left(Session::Call& call) {
  const VoteHeader& vote = step_.vote();
  if (vote.id.context == kWorldContext) return;
  // One that has destroyed the plan votes with its farewell, however long the others take.
  // Where the filter errs, the deadlock detector ends the wait.
  const std::optional<int> rank = leaving_member(
      session_, team_, gets_farewells_ ? std::optional(vote.id.context) : std::nullopt);
  if (!rank) return since_leaving_.reset();
  // It may have left rightly, on a decision that is still on its way here. Before our last vote
  // that can only be a mismatch, which is not worth a long wait. A step that waits for its turn may
  // be behind one that is.
  const bool may_be_committed = vote.is_last != 0 || step_.state() != Step::State::entered;
  const Duration silence = session_.job().silence;
  if (!since_leaving_) since_leaving_.emplace(clock_now());
  const Duration waited = since_leaving_->look(clock_now());
  if (may_be_committed && may_be_held_up(session_, *rank))
    return since_leaving_->shorten_to(2 * silence);
  if (waited < (may_be_committed ? 4 * silence : silence / 4)) return;
  call.abort(
      fmt::format("its {} waits for {}", to_string(vote.arguments.operation), name_leaver(*rank)));
}

}  // namespace landfall
