#include "runtime/progress_thread.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/clock.hpp"
#include "base/scope_exit.hpp"
#include "base/waiting.hpp"

namespace landfall {
namespace {

constexpr Duration kRetryPeriod = std::chrono::microseconds(100);

}  // namespace

ProgressThread::ProgressThread(const Attachment& attachment, RankQueues& queues,
                               std::function<bool()> cast_votes)
    : attachment_(attachment),
      status_(attachment.segment->status()),
      queues_(queues),
      cast_votes_(std::move(cast_votes)),
      engine_pulse_(clock_now()) {
  // The program's signals are for the program's threads.
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const ScopeExit unblocks([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  try {
    thread_ = std::thread([this] { run(); });
  } catch (const std::system_error& error) {
    throw Error(Code::startup, fmt::format("cannot start a thread: {}", error.what()));
  }
}

ProgressThread::~ProgressThread() {
  stopping_ = true;
  queues_.library_bell.ring();
  thread_.join();
}

void ProgressThread::run() {
  std::uint32_t handled = 0;
  for (Time next_beat; !is_over();) {
    const std::uint32_t rings = queues_.library_bell.rings();
    if (stopping_) return;
    if (handled != rings && cast_votes_()) handled = rings;
    const Time now = clock_now();
    if (now >= next_beat) {
      next_beat = now + kBeatPeriod;
      ++queues_.beat;
      watch_engine(now);
    }
    queues_.library_bell.wait(rings, handled == rings ? next_beat - now : kRetryPeriod);
  }
}

void ProgressThread::watch_engine(Time now) {
  const Fd& engine = attachment_.engine;
  Loss loss = wait_readable(engine, now) ? Loss::died : Loss::none;
  const Duration silence = engine_pulse_.look(status_.beat.load(), now);
  if (loss == Loss::none && silence >= attachment_.segment->config().job.silence) {
    // It could wake at any moment and finish a copy, so it must be gone before the rank is told.
    syscall(SYS_pidfd_send_signal, engine.get(), SIGKILL, nullptr, 0);
    wait_readable(engine, now + std::chrono::hours(24));
    loss = Loss::paused;
  }
  if (loss == Loss::none) return;
  lost_ = loss;
  queues_.caller_bell.ring();
}

std::optional<Cause> ProgressThread::failure() const {
  const Loss loss = lost_.load();
  const NodeStatus::Ending ending = status_.ending.load();
  if (ending == NodeStatus::Ending::failed) return status_.cause;
  if (ending == NodeStatus::Ending::left || loss == Loss::none) return std::nullopt;
  const int node = attachment_.segment->config().node;
  const char* fate = loss == Loss::died ? "died, or was ended after a long pause"
                                        : "was paused beyond the silence limit";
  return Cause{Code::engine_lost, -1, node,
               to_text(fmt::format("the engine of node {} {}", node, fate))};
}

}  // namespace landfall
