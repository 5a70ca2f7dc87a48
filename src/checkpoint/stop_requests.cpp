#include "checkpoint/stop_requests.hpp"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <mutex>

#include "base/fd.hpp"
#include "bootstrap/launcher_link.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr std::array kSignals{SIGTERM, SIGHUP, SIGUSR1, SIGPIPE};

std::mutex mutex;
int watchers = 0;
std::array<struct sigaction, NSIG> earlier{};  // By signal.
std::atomic<pid_t> watching_process = 0;
std::atomic<bool> is_stopping = false;
std::atomic<bool> has_sigusr1 = false;

/// Or the lost lines would get the stop's checkpoint refused.
void drop_unread_logs() {
  const int error = errno;
  for (const int log : {STDOUT_FILENO, STDERR_FILENO}) {
    pollfd pipe{log, 0, 0};
    if (::poll(&pipe, 1, 0) == 1 && (pipe.revents & POLLERR) != 0)
      ::dup2(Fd(::open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), log);
  }
  errno = error;
}

void note_signal(int number, siginfo_t* info, void* context) {
  // A forked child is no rank, and may get a signal before it has its old actions back.
  const bool is_handled = ::getpid() == watching_process && (number != SIGPIPE || is_stopping);
  if (is_handled) {
    is_stopping = true;
    if (number == SIGUSR1) has_sigusr1 = true;
    if (number == SIGPIPE) drop_unread_logs();
  }
  const struct sigaction& own = earlier[number];
  if (own.sa_handler != SIG_DFL) {
    (own.sa_flags & SA_SIGINFO) != 0 ? own.sa_sigaction(number, info, context)
                                     : own.sa_handler(number);
  } else if (!is_handled) {
    ::sigaction(number, &own, nullptr);
    ::raise(number);
  }
}

struct sigaction action_of(int number) {
  struct sigaction action {};
  ::sigaction(number, nullptr, &action);
  return action;
}

void restore_actions() {
  for (const int number : kSignals) {
    if (action_of(number).sa_sigaction == note_signal)
      ::sigaction(number, &earlier[number], nullptr);
  }
}

/// The launcher keeps a SIGUSR1 for further attempts, wherever it has come.
bool does_launcher_ask() {
  const auto link = find_link();
  if (!link) return false;
  AnswerBoard board(link->board);
  if (has_sigusr1) board.ask_to_stop();
  return board.tells_to_end() || (board.asks_to_stop() && action_of(SIGUSR1).sa_handler != SIG_IGN);
}

}  // namespace

StopRequests::StopRequests() {
  // Slurm gives 0 or a distant time to a job without a limit.
  if (const auto text = environment_value("SLURM_JOB_END_TIME"); text && *text != "0") {
    const std::uint64_t seconds =
        std::min<std::uint64_t>(parse_count(*text, 0, UINT64_MAX), UINT32_MAX);
    end_.emplace(std::chrono::seconds(seconds));
  }
  const std::scoped_lock lock(mutex);
  if (watching_process.exchange(::getpid()) == 0)
    ::pthread_atfork(nullptr, nullptr, restore_actions);
  if (watchers++ != 0) return;
  for (const int number : kSignals) {
    struct sigaction action = action_of(number);
    if (action.sa_handler == SIG_IGN || action.sa_sigaction == note_signal) continue;
    earlier[number] = action;
    action.sa_flags |= action.sa_handler == SIG_DFL ? SA_SIGINFO | SA_RESTART : SA_SIGINFO;
    action.sa_sigaction = note_signal;
    ::sigaction(number, &action, nullptr);
  }
}

StopRequests::~StopRequests() {
  const std::scoped_lock lock(mutex);
  if (--watchers == 0) restore_actions();
}

bool StopRequests::is_due(Seconds reserve) {
  const auto now = std::chrono::steady_clock::now();
  longest_gap_ = std::max<Seconds>(longest_gap_, now - asked_at_.value_or(now));
  asked_at_ = now;
  if (does_launcher_ask()) is_stopping = true;
  if (is_stopping) drop_unread_logs();
  return is_stopping || (end_ && *end_ - std::chrono::system_clock::now() < reserve + longest_gap_);
}

}  // namespace landfall
