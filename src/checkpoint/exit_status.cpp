#include "checkpoint/exit_status.hpp"

#include <unistd.h>

#include <cstdlib>
#include <future>
#include <mutex>
#include <thread>

#include "base/log.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/tenancy.hpp"

namespace landfall {
namespace {

struct Watch {
  std::mutex mutex;
  std::atomic<pid_t> process = 0;
  LeftRun run;
};

void mark_failed(const LeftRun& run) {
  disk::PosixStorage storage;
  disk::Tenancy tenancy({storage, run.root, run.name},
                        {.owner = {}, .id = run.id, .host = {}, .boot = {}});
  if (tenancy.find()) tenancy.mark_failed();
}

void handle_exit(int status, void* argument) try {
  Watch& watch = *static_cast<Watch*>(argument);
  if (status % 256 == 0 || ::getpid() != watch.process) return;
  const std::scoped_lock lock(watch.mutex);
  if (watch.run.root.empty()) return;
  // A stalled disk must not keep the process from ending.
  std::packaged_task<void()> task([run = watch.run] { mark_failed(run); });
  std::future<void> done = task.get_future();
  std::thread(std::move(task)).detach();
  if (done.wait_for(watch.run.patience) != std::future_status::ready)
    throw std::runtime_error(watch.run.root + " does not answer");
  done.get();
} catch (const std::exception& error) {
  log_line("the run has failed, but its folder may say that it has finished: {}", error.what());
}

}  // namespace

void watch_exit_status(LeftRun run) {
  // Never destroyed, since a static Job may end after the other statics.
  static Watch& watch = *new Watch;
  const std::scoped_lock lock(watch.mutex);
  watch.run = std::move(run);
  if (watch.process.exchange(::getpid()) == 0) ::on_exit(handle_exit, &watch);
}

}  // namespace landfall
