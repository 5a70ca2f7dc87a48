#include "runtime/session.hpp"

#include <fmt/format.h>
#include <pthread.h>

#include "base/closed_streams.hpp"
#include "base/log.hpp"
#include "base/verdict_words.hpp"
#include "base/waiting.hpp"
#include "collective/mismatch.hpp"
#include "runtime/refusals.hpp"
#include "runtime/thread_stacks.hpp"

namespace landfall {
namespace {

std::atomic<unsigned> forks;

unsigned count_forks() {
  static const int kRegistered = pthread_atfork(nullptr, nullptr, [] { ++forks; });
  static_cast<void>(kRegistered);
  return forks.load();
}

}  // namespace

std::string name_leaver(int rank) { return fmt::format("rank {}, which is leaving the job", rank); }

std::shared_ptr<Session> Session::start(std::unique_ptr<Bootstrap> bootstrap,
                                        const HeapRequest& heap) {
  try {
    // The engine inherits the one for stderr.
    const std::vector<Fd> plugs = plug_closed_streams();
    const Settings settings = settings_from_environment();
    leave_room_in_thread_stacks();
    // A forked child has no progress thread to join, and may have copied a lock that was held.
    std::shared_ptr<Session> session(new Session(bootstrap, settings, heap), [](Session* ended) {
      if (!ended->is_forked()) delete ended;
    });
    static std::once_flag announced;
    if (session->rank() != 0) return session;
    std::call_once(announced, [&] {
      const JobMap& job = session->job();
      log_line("{} rank{} on {} node{}, network profile {}", job.ranks, job.ranks == 1 ? "" : "s",
               job.nodes, job.nodes == 1 ? "" : "s", settings.network_name);
      for (const std::string& variable : settings.unknown_variables)
        log_line("{} is no setting, and is ignored", variable);
    });
    return session;
  } catch (const Error& error) {
    if (bootstrap) bootstrap->report(error);
    throw;
  }
}

Session::Session(std::unique_ptr<Bootstrap>& bootstrap, const Settings& settings,
                 const HeapRequest& heap)
    : rank_(bootstrap->rank()),
      fork_count_(count_forks()),
      has_fixed_ports_(settings.port != 0),
      timeline_(rank_, bootstrap->size()),
      attachment_(attach(*bootstrap, settings, heap,
                         [&](std::uint64_t job_id) {
                           timeline_.open(settings.timeline, settings.restarts, job_id);
                         })),
      bootstrap_(std::move(bootstrap)),
      queues_(attachment_.segment->queues(job().places[rank_].local)),
      driver_(attachment_, rank_),
      progress_thread_(attachment_, queues_, driver_,
                       dynamic_cast<const Attendant*>(bootstrap_.get()),
                       [this](const Cause& cause) { report_halt(cause); }) {
  if (auto* attendant = dynamic_cast<Attendant*>(bootstrap_.get()))
    attendant->watch_halt(status().halt);
  memory().on_failure_to_view([this](const Error& error) { driver_.raise_alarm(error.what()); });
  memory().check_with([this] { check_not_failed(); });
  if (const Fd bulletin = std::move(attachment_.bulletin)) {
    halt_reporter_.send_bulletin(bulletin.get());
    timeline_.speak_for(*attachment_.segment);
  }
}

void Session::expose(std::span<const Extent> addresses) {
  queues_.exposed.expose(addresses);
  memory().set_exposed(queues_.exposed);
  if (!errand_thread_.start())
    throw Error(Code::startup, "cannot start the thread that serves static variables");
}

void Session::show_checkpoint(std::uint64_t step) const {
  LastCheckpoint& shown = attachment_.segment->status().checkpoint;
  shown.step.store(step);
  shown.at.store(clock_now());
}

std::vector<const Counts*> Session::node_counts() const {
  std::vector<const Counts*> all;
  for (const ThreadStatus& thread : status().threads) all.push_back(&thread.counts);
  for (const LocalRank& local : attachment_.segment->ranks()) all.push_back(&local.queues->counts);
  return all;
}

/// The lanes have stopped by then, and a pass or copy that begins later sees the halt.
bool Session::is_over() {
  if (!progress_thread_.is_over()) return false;
  if (is_forked()) return true;  // It has none of the threads, and may have copied a held lock.
  driver_.await_pass();
  memory().end_loans();
  errands_.await_access();
  return true;
}

bool Session::is_forked() const { return forks.load() != fork_count_; }

void Session::check_not_forked() const {
  if (is_forked())
    throw Error(Code::invalid_argument, "a forked child cannot use its parent's job");
}

void Session::set_waiting_hook(std::function<void()> hook) {
  const std::scoped_lock lock(driver_.mutex());
  if (hook) queues_.activity.may_wait_elsewhere.store(true);
  waiting_hook_ = std::move(hook);
}

void Session::await_engine_exit() {
  progress_thread_.stop();  // Now, since a session may last until the process is gone.
  errand_thread_.stop();
  wait_readable(attachment_.engine, clock_now() + job().silence);
}

void Session::forget(std::uint64_t context) {
  if (!is_forked()) Call(*this, Call::Finishing{}).steps().forget(context);
}

Session::Call::Call(Session& session, const char* operation, std::uint64_t step)
    : Call(session, operation, step, Finishing{}) {
  if (session.is_over()) fail();
}

Session::Call::Call(Session& session, const char* operation, std::uint64_t step, Finishing)
    : session_(session), operation_(operation), step_(step) {
  session.check_not_forked();
  lock_ = std::unique_lock(session.driver_.mutex());
}

void Session::Call::rest(RankDriver::Waiter& waiter, Time now) {
  if (!session_.waiting_hook_) return waiter.rest(now, now + longest_sleep_);
  if (now < hook_due_) return waiter.rest(now, hook_due_);
  const std::function<void()> hook = aborting_without_heap([&] { return session_.waiting_hook_; });
  lock_.unlock();
  try {
    hook();
  } catch (...) {
    lock_.lock();
    abort("the hook of while_waiting threw");  // A step still holds this call's buffers.
    throw;
  }
  const Time end = clock_now();
  lock_.lock();
  session_.time_in_hooks_ += end - now;
  // Where ranks share cores, each call wakes this one and takes the core from a rank with work.
  hook_due_ = end + kHookPeriod * std::min(session_.job().crowding, kMostHookPeriods);
}

void Session::Call::abort(std::string_view reason) {
  session_.driver_.raise_alarm(reason);
  await_end();
}

void Session::Call::abort_without_heap() {
  session_.make_room_for_errors();
  session_.has_ignored_verdict_ = true;
  session_.driver_.raise_alarm("it ran out of memory within a call");
  sleep_until_over();  // With the lock, so that no other thread goes on from half a pass.
  fail();
}

void Session::make_room_for_errors() {
  std::call_once(made_room_, [&] { room_for_errors_ = std::vector<std::byte>(); });
}

void Session::Call::await_end() {
  session_.driver_.hand_over();
  lock_.unlock();
  sleep_until_over();
  lock_.lock();
}

void Session::Call::sleep_until_over() const {
  Bell& bell = session_.driver_.bell();
  for (std::uint32_t rings = bell.rings(); !session_.is_over(); rings = bell.rings()) {
    bell.wait(rings, kBeatPeriod);
  }
}

void Session::report(std::uint64_t step) {
  const std::optional<Cause> cause = progress_thread_.failure();
  if (!cause || has_left_) return;
  make_room_for_errors();
  if (reported_.exchange(true)) return;
  report_halt(*cause);  // The rank may exit before its watching thread has run.
  bootstrap_->report(blame(*cause, step));
  halt_reporter_.await_leave_for_error();
}

void Session::report_halt(const Cause& cause) const try {
  if (!has_left_) halt_reporter_.report(blame(cause, 0));
} catch (const std::bad_alloc&) {
  // The launcher then waits for this rank a little longer.
}

Error Session::blame(const Cause& cause, std::uint64_t step) const {
  // A rank that left the job or a plan too soon is at fault, whoever noticed, and its exit status
  // is the job's.
  const std::string_view message = cause.message.data();
  int rank = cause.rank;
  int node = cause.node;
  for (int leaver = 0; leaver < job().ranks; ++leaver) {
    if (!message.ends_with(name_leaver(leaver)) && !blames_farewell_of(message, leaver)) continue;
    rank = leaver;
    node = job().places[leaver].node;
  }
  return {cause.code, cause.message.data() + explain_refusals(cause, *attachment_.segment), step,
          rank, node};
}

void Session::check_not_failed(const char* operation, std::uint64_t step) {
  const std::optional<Cause> cause = is_over() ? progress_thread_.failure() : std::nullopt;
  if (!cause || has_left_) return;
  report(step);
  const std::string where = step == 0 ? "" : fmt::format("{} step {} failed: ", operation, step);
  const bool is_agreed = progress_thread_.is_agreed() && !has_ignored_verdict_;
  throw Error(
      cause->code,
      fmt::format("{}{}{}{}", where, cause->message.data(),
                  explain_refusals(*cause, *attachment_.segment), is_agreed ? kAgreed : kNotAgreed),
      step, cause->rank, cause->node);
}

void Session::Call::fail() const {
  session_.check_not_failed(operation_, step_);
  throw Error(Code::invalid_argument, "this rank has left the job");
}

}  // namespace landfall
