#include "runtime/progress_thread.hpp"

#include <sys/prctl.h>

#include "base/clock.hpp"
#include "base/core_wait.hpp"
#include "base/quiet_thread.hpp"
#include "base/waiting.hpp"
#include "runtime/last_thread.hpp"
#include "shm/kill_switch.hpp"

namespace landfall {
namespace {

/// A thread that outlasts SIGKILL by this long is held in the kernel, and never returns from there.
constexpr Duration kDying = std::chrono::milliseconds(50);
constexpr Duration kEndLookPeriod = std::chrono::milliseconds(5);

}  // namespace

ProgressThread::ProgressThread(const Attachment& attachment, RankQueues& queues, RankDriver& driver,
                               const Attendant* attendant,
                               std::function<void(const Cause&)> on_failure)
    : attachment_(attachment),
      queues_(queues),
      driver_(driver),
      attendant_(attendant),
      on_failure_(std::move(on_failure)),
      watchdog_(attachment.segment->config().job, attachment.segment->config().node,
                attachment.segment->status(), queues, clock_now()) {
  start(worker_, &ProgressThread::work);
  try {
    start(watcher_, &ProgressThread::watch);
  } catch (const Error&) {
    stop();
    throw;
  }
  // It opens a file, which must not take the number of a closed standard stream.
  while (!is_watching_) std::this_thread::yield();
}

ProgressThread::~ProgressThread() { stop(); }

void ProgressThread::start(std::thread& thread, void (ProgressThread::*body)()) {
  const std::scoped_lock starting(mutex_);
  thread = start_quiet_thread([this, &thread, body] {
    (this->*body)();
    // After a failure the process may exit with no stop(), which ThreadSanitizer calls a leak.
    const std::scoped_lock ending(mutex_);
    if (!stopping_ && failure()) thread.detach();
  });
}

void ProgressThread::stop() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  if (worker_.joinable()) driver_.interrupt();
  for (std::thread* thread : {&worker_, &watcher_}) {
    if (!thread->joinable()) continue;
    // If it was the process's last thread, its work is done, and it now runs the exit handlers.
    thread->get_id() == std::this_thread::get_id() ? thread->detach() : thread->join();
  }
}

void ProgressThread::work() {
  prctl(PR_SET_TIMERSLACK, 1000);  // The default 50 µs would stretch every short timer.
  const std::function<void()> await_end = [this] {
    while (!is_over() && !stopping_) std::this_thread::sleep_for(kEndLookPeriod);
  };
  while (!is_over() && !stopping_) driver_.attend(clock_now() + kBeatPeriod, await_end);
}

void ProgressThread::watch() {
  const CoreWait core_wait;
  queues_.beating_thread.store(gettid());
  is_watching_ = true;
  while (!is_over() && !stopping_) {
    queues_.core_wait.store(core_wait.total());
    const Time next_beat = watchdog_.beat(clock_now());
    exit_if_the_program_has_ended();
    orphan_watch_.die_if_orphaned();
    if (attendant_ != nullptr && attendant_->has_lost_launcher())
      driver_.raise_alarm("the mpirun that started it is gone");
    if (is_over() || !wait_readable(attachment_.engine, next_beat)) continue;
    if (watchdog_.owes_obituary()) driver_.send_obituary();
    on_engine_gone();
  }
  orphan_watch_.die_if_orphaned();  // The launcher may have taken the engine with it.
  if (const std::optional<Cause> cause = failure()) on_failure_(*cause);
}

void ProgressThread::kill_engine() {
  KillSwitch::pull(attachment_.kill_switch);
  // A lane that is inside a system call still finishes its copy, whenever it next runs. The
  // switch's pipe breaks when the last thread has ended, even if a debugger keeps the process.
  while (!wait_any_readable({attachment_.engine.get(), attachment_.kill_switch.get()},
                            clock_now() + kDying) &&
         queues_.writing_lanes.load() != 0)
    continue;
  on_engine_gone();
}

void ProgressThread::on_engine_gone() {
  watchdog_.on_engine_gone();
  attachment_.doorbells->wake_rank(driver_.bell());
}

}  // namespace landfall
