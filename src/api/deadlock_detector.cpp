#include "api/deadlock_detector.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "base/program_threads.hpp"

namespace landfall {
namespace {

constexpr std::uint64_t kContext = 2;
constexpr int kStillRounds = 2;
/// A step's decision may be up to a silence limit late on each of its hops.
constexpr int kSilenceLimitsForAStep = 3;

pid_t this_thread() {
  thread_local const pid_t kId = gettid();
  return kId;
}

/// Such a lane may be the Teller's. Steps then stand still before anybody knows that all have
/// entered.
bool has_lane_waited_for_memory(const NodeStatus& status, Time since) {
  return std::ranges::any_of(status.threads,
                             [&](const ThreadStatus& lane) { return lane.held_at.load() > since; });
}

}  // namespace

DeadlockDetector::Wait::Wait(DeadlockDetector& detector, Session::Call& call, Kind kind,
                             const char* name)
    : detector_(detector), call_(call), kind_(kind), name_(name), thread_(this_thread()) {
  detector.waits_.push_back(this);
  detector.pause_is_stale_ = true;
  detector.on_waits_changed();
}

DeadlockDetector::Wait::~Wait() {
  std::erase(detector_.waits_, this);
  detector_.on_waits_changed();
}

DeadlockDetector::DeadlockDetector(std::shared_ptr<Session> session,
                                   const std::vector<int>& everybody)
    : session_(std::move(session)),
      world_(std::make_shared<Membership>(session_->job(), session_->rank(), everybody)) {
  Session::Call(*session_, Session::Call::Finishing{}).steps().add(kContext, world_);
}

void DeadlockDetector::on_waits_changed() {
  at_vote_.waits_changed = at_showing_.waits_changed = true;
  session_->queues().is_stuck.store(false, std::memory_order_relaxed);
}

void DeadlockDetector::look(Session::Call& call) {
  const Time now = clock_now();
  stillness_.look(now);
  if (std::exchange(pause_is_stale_, false)) pause_.heard(now);
  if (pause_.look(now) < session_->job().silence / 4) return;

  Standing standing{};
  const auto bytes = std::as_writable_bytes(std::span(&standing, 1));
  if (round_) {
    if (!round_->is_decided()) return show_if_stuck(call, now);
    round_->wait(call, bytes);
    round_.reset();
    // The waits are tried again before the next vote, now that all earlier writes have landed.
    pause_.heard(now);
    return judge(call, standing);
  }
  const bool is_leaving = std::ranges::count(waits_, Kind::leave, &Wait::kind_) != 0;
  standing = {static_cast<int>(own_state(call, at_vote_)) * kMaxRanks + session_->rank(),
              is_leaving ? session_->rank() : -1};
  VoteHeader vote = vote_for({Operation::watch, 0, Scalar::i32, Reduction::max});
  vote.id = {kContext, ++rounds_};
  round_.emplace(*session_, call, *world_, vote).start(call, bytes);
}

/// A dead link may hold the round up. That matters only if no rank can go on.
void DeadlockDetector::show_if_stuck(Session::Call& call, Time now) {
  if (now < next_showing_) return;
  next_showing_ = now + session_->job().silence / 2;
  session_->queues().is_stuck.store(own_state(call, at_showing_) != Kind::none);
}

DeadlockDetector::Kind DeadlockDetector::own_state(Session::Call& call, Snapshot& last) {
  std::set<pid_t> waiting;
  for (const Wait* wait : waits_) {
    // One that has stopped looking runs a hook, a handler or a condition, like any other thread.
    if (clock_now() - wait->looked_at_ < 2 * kLongestGap) waiting.insert(wait->thread_);
  }
  const std::optional<std::string> parked_before =
      std::exchange(last.parked, stuck_threads(waiting));
  const std::uint64_t deeds_before =
      std::exchange(last.deeds, call.one_sided().mark() + call.steps().decided());
  const Duration in_hooks = session_->time_in_hooks();
  const Time now = clock_now();
  const bool is_held = has_lane_waited_for_memory(session_->status(), last.taken);
  // A hook that only polls another library takes next to no time.
  const bool hook_works = 2 * (in_hooks - std::exchange(last.in_hooks, in_hooks)) >
                          now - std::exchange(last.taken, now);
  const bool is_still = !last.waits_changed && !hook_works && last.parked &&
                        last.parked == parked_before && last.deeds == deeds_before;
  // A rank that stands still gets no further with its unwinding, so its farewells need not wait.
  const bool is_busy = is_held || !call.one_sided().is_all_flushed() ||
                       call.steps().moves_blocks() || call.halos().moves_blocks() ||
                       (is_still && call.steps().hasten());
  last.waits_changed = is_busy;
  if (!is_still || is_busy) return Kind::none;
  const auto waits_for = [&](Kind kind) {
    return std::ranges::count(waits_, kind, &Wait::kind_) != 0;
  };
  const bool may_time_out = waits_for(Kind::condition);
  if ((may_time_out || waits_for(Kind::word)) && session_->memory().is_shared_with_a_child())
    return Kind::none;
  return may_time_out && !leaving_member(*session_, *world_) ? Kind::none : foremost_wait().kind_;
}

void DeadlockDetector::judge(Session::Call& call, Standing highest) {
  const auto kind = static_cast<Kind>(highest.kind_and_rank / kMaxRanks);
  const int waiter = highest.kind_and_rank % kMaxRanks;
  still_rounds_ = kind == Kind::none ? 0 : still_rounds_ + 1;
  if (still_rounds_ <= 1) stillness_.heard(clock_now());
  const bool is_for_a_write = kind == Kind::word || kind == Kind::condition;
  if (still_rounds_ < kStillRounds || at_vote_.waits_changed) return;
  if (!is_for_a_write &&
      stillness_.look(clock_now()) < kSilenceLimitsForAStep * session_->job().silence)
    return;
  // A leaver takes the blame, so that the job's exit status is its own.
  if (highest.leaver == session_->rank()) {
    call.abort(fmt::format("it is leaving the job, but rank {} waits in {}, and no rank can go on",
                           waiter,
                           is_for_a_write       ? "wait_until"
                           : kind == Kind::halo ? "a halo"
                                                : "a collective"));
  } else if (highest.leaver < 0 && waiter == session_->rank()) {
    call.abort(
        fmt::format("its {} can never end: every rank waits for another", foremost_wait().name_));
  }
}

const DeadlockDetector::Wait& DeadlockDetector::foremost_wait() const {
  return **std::ranges::max_element(waits_, {}, &Wait::kind_);
}

}  // namespace landfall
