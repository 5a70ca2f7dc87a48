#include "checkpoint/exit_status.hpp"

#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "base/exit_handler.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "bootstrap/output_receipt.hpp"

namespace landfall {
namespace {

struct Watch {
  std::mutex mutex;
  disk::FinishedMarks marks;
  disk::FinishedMarks kept;  ///< They count however the program ends, but are not confirmed yet.
  Duration patience{};
  bool has_gone_on = false;
};

std::atomic<pid_t> watched_process = 0;  // A forked child answers for none of its parent's marks.
std::atomic<bool> is_past_destructors = false;

Watch& the_watch() {
  // Never destroyed, since a static Job may end after the other statics.
  static Watch& watch = *new Watch;
  return watch;
}

void handle_exit(int status, void* /*argument*/) noexcept try {
  if (::getpid() != watched_process) return;
  if (status % 256 != 0) revoke_watched_marks();
  Watch& watch = the_watch();
  const std::scoped_lock lock(watch.mutex);
  if (status % 256 == 0) {
    ::fcloseall();  // It flushes as exit() is about to. A kill in that would cut the results short.
    tell_launcher(kExitsWellRequest);
  }
  std::erase_if(watch.marks, [](const auto& each) { return each.second.awaits_launcher; });
  if (!watch.marks.empty() && OutputReceipt().await()) watch.kept.merge(watch.marks);
  disk::confirm(std::exchange(watch.kept, {}), watch.patience);
} catch (const std::bad_alloc&) {
  // The launcher goes by the rank's exit status.
}

/// A handler that is added now runs after every other, and after every library's destructors. Those
/// may write results, as libgfortran's does.
[[gnu::destructor]] void handle_exit_last() {
  is_past_destructors = true;
  if (watched_process == 0) return;
  add_exit_handler(handle_exit);
}

}  // namespace

void watch_exit_status() {
  Watch& watch = the_watch();
  const std::scoped_lock lock(watch.mutex);
  if (watched_process.exchange(::getpid()) != ::getpid()) watch.marks = watch.kept = {};
  if (is_past_destructors) handle_exit_last();
}

void watch_exit_status(std::uint64_t id, const disk::FinishedMark& mark, Duration patience) {
  watch_exit_status();
  Watch& watch = the_watch();
  const std::scoped_lock lock(watch.mutex);
  watch.marks[id] = mark;
  watch.patience = patience;
  watch.has_gone_on = false;
  tell_launcher(kMarksRequest, {disk::encode_mark(id, mark)});
}

void note_next_job() {
  if (::getpid() != watched_process) return;
  const std::scoped_lock lock(the_watch().mutex);
  the_watch().has_gone_on = true;
}

bool has_watched_marks() {
  if (::getpid() != watched_process) return false;
  const std::scoped_lock lock(the_watch().mutex);
  return !the_watch().marks.empty();
}

void keep_watched_marks(Duration patience, const std::function<void()>& check) {
  disk::FinishedMarks of_earlier_programs;
  for (const std::string& bytes : ask_launcher(kKeepsMarksRequest, patience, check))
    disk::add_marks(of_earlier_programs, disk::decode_mark(bytes));
  disk::confirm(of_earlier_programs, patience, check);
  if (::getpid() != watched_process) return;
  Watch& watch = the_watch();
  std::unique_lock lock(watch.mutex);
  watch.kept.merge(watch.marks);
  const disk::FinishedMarks kept = watch.kept;
  lock.unlock();  // `check` may lead to exit().
  if (!disk::confirm(kept, patience, check)) return;
  lock.lock();
  for (const auto& [id, mark] : kept) watch.kept.erase(id);
}

void revoke_watched_marks() noexcept try {
  if (::getpid() != watched_process) return;
  Watch& watch = the_watch();
  const std::scoped_lock lock(watch.mutex);
  disk::revoke(std::exchange(watch.marks, {}),
               watch.has_gone_on ? disk::kKilledFile : disk::kFailedFile, watch.patience);
} catch (const std::bad_alloc&) {
  // They are not confirmed either.
}

}  // namespace landfall
