#include "landfall/job.hpp"

#include <fmt/format.h>

#include <numeric>

#include "api/mpi_progress.hpp"
#include "api/output.hpp"
#include "api/request.hpp"
#include "api/team_state.hpp"
#include "api/unwinding.hpp"
#include "base/log.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "bootstrap/launcher_link.hpp"
#include "checkpoint/checkpoints.hpp"
#include "checkpoint/exit_status.hpp"
#include "checkpoint/run_end.hpp"
#include "landfall/last_flush.hpp"
#include "settings/settings.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

std::atomic<bool> has_last_job_left = false;
thread_local bool ignores_signal = false;

Team join(std::unique_ptr<Bootstrap> bootstrap, const HeapRequest& heap) {
  auto* const hook = dynamic_cast<WaitingHook*>(bootstrap.get());  // The session keeps it.
  has_last_job_left = false;
  const auto registration = std::make_shared<Registration>(*bootstrap);
  const std::shared_ptr<Session> session = Session::start(std::move(bootstrap), heap);
  session->registration = registration;
  session->outputs = std::make_shared<Outputs>();
  if (hook != nullptr) session->set_waiting_hook([hook] { hook->while_waiting(); });
  std::vector<int> everybody(session->job().ranks);
  std::iota(everybody.begin(), everybody.end(), 0);
  const auto detector = std::make_shared<DeadlockDetector>(session, everybody);
  Registration::Shares shares = registration->shares();
  // Joining has a context of its own, so that the program's first step is step 1.
  Team::State(session, detector, hash_of(kWorldContext), everybody)
      .vote({.operation = Operation::join,
             .scalar = Scalar::u64,
             .reduction = Reduction::sum,
             .bytes = sizeof shares},
            std::as_writable_bytes(std::span(shares)));
  registration->joined(shares);
  auto world = std::make_shared<Team::State>(session, detector, kWorldContext, everybody);
  note_world(world);
  return Team(std::move(world));
}

RunEnd agree_on_end(Team::State& world, const Registration& registration, bool has_checkpoints) {
  const bool was_told = !std::exchange(ignores_signal, false) && launcher_has_told_to_end();
  auto worst =
      static_cast<std::uint64_t>(judge_end({.have_left = true,
                                            .is_marked_unfinished = registration.is_unfinished,
                                            .was_told_to_end = was_told}));
  world.vote({.operation = Operation::parting,
              .scalar = Scalar::u64,
              .reduction = Reduction::max,
              .bytes = sizeof worst},
             std::as_writable_bytes(std::span(&worst, 1)));
  const auto end = static_cast<RunEnd>(worst);
  Fields news{std::to_string(worst)};
  if (has_checkpoints || end == RunEnd::stopped)
    news.insert(news.end(),
                {registration.checkpoint_dir, registration.name, std::to_string(registration.id)});
  tell_launcher(kJobEndsRequest, std::move(news));
  if (has_checkpoints && !registration.checkpoint_dir.empty()) guard_exit_status();
  return end;
}

/// For a program that cannot learn of its job's failure. The next attempt would repeat whatever it
/// does after leaving, also in its exit handlers.
void end_if_run_restarts() noexcept try {
  constexpr auto kPatience = std::chrono::seconds(30);
  if (!environment_value(kRestartsVariable) || launcher_has_told_to_end() ||
      ask_launcher(kMayRestartRequest, kPatience).empty())
    return;
  detail::flush_within(kPatience);
  std::_Exit(EXIT_FAILURE);
} catch (const std::bad_alloc&) {
  // It then goes on, as it does without restarts.
}

std::unique_ptr<Bootstrap> usable(std::unique_ptr<Bootstrap> bootstrap) {
  if (!bootstrap) throw Error(Code::invalid_argument, "`bootstrap` is null");
  if (bootstrap->rank() >= 0 && bootstrap->rank() < bootstrap->size()) return bootstrap;
  throw Error(Code::invalid_argument, fmt::format("`bootstrap` gives rank {} in a job of {} ranks",
                                                  bootstrap->rank(), bootstrap->size()));
}

}  // namespace

void detail::note_preload_leaving() noexcept { ignores_signal = has_last_job_left; }

Job::Job() : Job(detect_bootstrap()) {}

Job::Job(std::unique_ptr<Bootstrap> bootstrap, std::size_t default_heap_bytes)
    : Job(std::move(bootstrap), HeapRequest{.default_bytes = default_heap_bytes}) {}

Job::Job(std::unique_ptr<Bootstrap> bootstrap, const HeapRequest& heap)
    : world_(join(usable(std::move(bootstrap)), heap)),
      session_(world_.state_->session()),
      exceptions_at_start_(std::uncaught_exceptions()) {}

Job::~Job() {
  if (session_->is_forked()) return;
  const ScopeExit frees([&] {
    session_->checkpoint_hooks.clear();  // A hook may own a buffer, and so the session.
    session_->outputs->clear();
    session_->registration->stop_requests.reset();
    if (!session_->has_left()) session_->registration->failed();
    Session::Call(*session_, Session::Call::Finishing{}).release_port();
    if (session_->checkpoints) session_->checkpoints->end();
    // After a failure the engine stays a while, to pass on the verdict.
    if (session_->has_fixed_ports()) session_->await_engine_exit();
  });
  if (std::uncaught_exceptions() > exceptions_at_start_) {
    abort(describe_unwinding("its Job").data());
    return;
  }
  const bool knew = session_->has_reported();
  const auto tell = [&](const char* why) {
    std::fprintf(stderr, "landfall: rank %d: %s\n", rank(), why);  // log_line needs the heap.
  };
  try {
    leave();
  } catch (const Error& error) {
    if (knew) return;
    tell(error.what());
    // A rank that leaves before the others has a reason and a status of its own.
    if (error.code() != Code::mismatch) end_if_run_restarts();
  } catch (const std::bad_alloc&) {
    abort("it ran out of memory while leaving");
  } catch (...) {
    // The hook has thrown, and so aborted the job.
    Session::Call(*session_, Session::Call::Finishing{}).report();
    tell("the hook of while_waiting threw while it was leaving");
  }
}

void Job::leave() {
  if (session_->has_left() || session_->status().ending.load() == NodeStatus::Ending::left) return;
  finish_output(*this, *session_);
  {
    Session::Call call(*session_);
    const DeadlockDetector::Wait wait(*world_.state_->detector(), call,
                                      DeadlockDetector::Kind::step,
                                      "wait for a started plan or halo, before leaving,");
    call.await([&] { return !claims_of(call).has_started_step(); }, [&] { wait.look(); });
    call.steps().hasten();  // No exception will abort the job any more.
    call.steps().show_farewells();
    RankState running = RankState::running;
    session_->queues().state.compare_exchange_strong(running, RankState::leaving);
  }
  try {
    if (session_->registration->has_launcher()) watch_exit_status();
    const bool has_checkpoints = session_->checkpoints && session_->checkpoints->is_of_the_run();
    const RunEnd end = agree_on_end(*world_.state_, *session_->registration, has_checkpoints);
    if (session_->checkpoints) session_->checkpoints->leave(end == RunEnd::finished);
    tell_launcher(kLastVoteRequest);
    // A vote counts even if its rank has died since. This one shows that all have outlived the
    // waits for the last rank and for the disk.
    world_.state_->vote({.operation = Operation::leave});
  } catch (const Error& error) {
    abort(error.what());  // There is no way back for a rank that others know to be leaving.
    throw;
  }
  session_->registration->left();
  session_->report_leaving();
  has_last_job_left = true;
  Session::Call call(*session_, Session::Call::Finishing{});
  call.await_end();
  call.await_unlocked([&] {
    session_->await_engine_exit();
    call.timeline().finish();
  });
  call.release_port();
}

void Job::abort(std::string_view reason) noexcept {
  if (session_->is_forked()) return;
  Session::Call call(*session_, Session::Call::Finishing{});
  call.abort(reason);
  try {
    call.report();
  } catch (const std::bad_alloc&) {
    // Another thread has taken the room for errors. The other ranks report the reason.
  }
}

int Job::rank() const noexcept { return session_->rank(); }
int Job::size() const noexcept { return session_->job().ranks; }
int Job::node() const noexcept { return session_->node(); }
int Job::nodes() const noexcept { return session_->job().nodes; }

int Job::node_of(int rank) const {
  if (rank >= 0 && rank < size()) return session_->job().places[rank].node;
  throw Error(Code::invalid_argument,
              fmt::format("`rank` is {}, but the job has ranks 0 to {}", rank, size() - 1));
}

void Job::check() const { const Session::Call call(*session_); }

void Job::while_waiting(std::function<void()> hook) { session_->set_waiting_hook(std::move(hook)); }

Counters Job::counters() const {
  Counters total;
  for (const Counts* each : session_->node_counts()) {
    const Counts& counts = *each;
    total.datagrams += counts.datagrams.get();
    total.udp_bytes += counts.udp_bytes.get();
    total.resent += counts.resent.get();
    total.duplicates += counts.duplicates.get();
    total.reordered += counts.reordered.get();
    total.rejected += counts.rejected.get();
    total.control_messages += counts.control_messages.get();
  }
  return total;
}

std::chrono::nanoseconds Job::engine_cpu_time() const { return cpu_time_of(session_->engine()); }

StepReport Job::last_step() const {
  return Session::Call(*session_, Session::Call::Finishing{}).last_step();
}

}  // namespace landfall
