#include "checkpoint/exit_status.hpp"

#include <unistd.h>

#include <cstdlib>
#include <mutex>

#include "bootstrap/launcher_ending.hpp"

namespace landfall {
namespace {

struct Watch {
  std::mutex mutex;
  std::atomic<pid_t> process = 0;
  disk::FinishedMarks marks;
  Duration patience{};
};

Watch& the_watch() {
  // Never destroyed, since a static Job may end after the other statics.
  static Watch& watch = *new Watch;
  return watch;
}

void handle_exit(int status, void* /*argument*/) noexcept try {
  Watch& watch = the_watch();
  if (::getpid() != watch.process) return;
  const std::scoped_lock lock(watch.mutex);
  if (watch.marks.empty()) return;
  status % 256 == 0 ? tell_launcher(kExitsWellRequest)
                    : disk::revoke(watch.marks, disk::kFailedFile, watch.patience);
} catch (const std::bad_alloc&) {
  // The launcher goes by the rank's exit status.
}

}  // namespace

void watch_exit_status(std::uint64_t id, const disk::FinishedMark& mark, Duration patience) {
  Watch& watch = the_watch();
  const std::scoped_lock lock(watch.mutex);
  watch.marks[id] = mark;
  watch.patience = patience;
  if (watch.process.exchange(::getpid()) == 0) ::on_exit(handle_exit, nullptr);
  tell_launcher(kMarksRequest, {mark.root, mark.name, std::to_string(id)});
}

void keep_watched_marks() {
  Watch& watch = the_watch();
  const std::scoped_lock lock(watch.mutex);
  watch.marks.clear();
  tell_launcher(kKeepsMarksRequest);
}

void revoke_watched_marks() noexcept { handle_exit(EXIT_FAILURE, nullptr); }

}  // namespace landfall
