#include "checkpoint/exit_status.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/exit_handler.hpp"
#include "base/log.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "bootstrap/launcher_link.hpp"
#include "checkpoint/disk/finished_mark.hpp"
#include "checkpoint/flush_output.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

// A forked child answers for none of its parent's results.
std::atomic<pid_t> watched_process = 0;
std::atomic<pid_t> guarded_process = 0;
std::atomic<bool> is_past_destructors = false;

/// The launcher hears of lost writes only in its own working folder and that of the checkpoints.
bool works_beside_launcher(const LauncherLink& link) {
  ucred launcher{};
  socklen_t size = sizeof launcher;
  ::getsockopt(link.socket, SOL_SOCKET, SO_PEERCRED, &launcher, &size);
  std::error_code ignored;
  return std::filesystem::equivalent(".", fmt::format("/proc/{}/cwd", launcher.pid), ignored);
}

void secure_results() {
  if (const auto loss = flush_output([] {})) throw Error(Code::startup, "the program " + *loss);
  // The script that calls `landfall finish` can sync only its own machine.
  if (const auto link = find_link(); link && works_beside_launcher(*link)) return;
  const Settings settings = settings_from_environment();
  disk::sync_results(settings.checkpoint_dir, settings.grace);
}

void handle_exit(int status, void* /*argument*/) noexcept try {
  if (::getpid() != watched_process || status % 256 != 0) return;
  if (::getpid() == guarded_process) secure_results();
  ::fcloseall();  // It flushes as exit() is about to. A kill in that would cut the results short.
  tell_launcher(kExitsWellRequest);
} catch (const Error& error) {
  log_line("the run has not finished, since its results may be lost: {}", error.what());
  ::fcloseall();
  std::_Exit(EXIT_FAILURE);
} catch (const std::bad_alloc&) {
  // The launcher goes by the rank's exit status.
}

/// A handler that is added now runs after every other, and after every library's destructors. Those
/// may write results, as libgfortran's does.
[[gnu::destructor]] void handle_exit_last() {
  is_past_destructors = true;
  if (watched_process != 0) add_exit_handler(handle_exit);
}

}  // namespace

void guard_exit_status() {
  guarded_process = ::getpid();
  watch_exit_status();
}

void watch_exit_status() {
  watched_process = ::getpid();
  if (is_past_destructors) handle_exit_last();
}

}  // namespace landfall
