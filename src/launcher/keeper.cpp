#include "launcher/keeper.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <thread>

#include "base/log.hpp"
#include "launcher/process_table.hpp"

namespace landfall {
namespace {

constexpr int kFromTerminal = 1;

void adopt_orphans() { checked(::prctl(PR_SET_CHILD_SUBREAPER, 1), "become a subreaper"); }

std::atomic<pid_t> launcher = 0;

/// Once the launcher is gone, cuts short every wait of the keeper, such as for a reader of its
/// output. Any watched signal would do to wake it; KeeperSignals then sees the new parent.
void hurry_orphaned_keeper(int /*signal*/) {
  if (::getppid() == launcher) return;
  ::kill(::getpid(), SIGCHLD);
  ::alarm(1);
}

int keep(const std::function<int(KeeperSignals&)>& work, const sigset_t& signals, pid_t parent) {
  int status = 1;
  std::string complaint;
  try {
    ::prctl(PR_SET_NAME, "landfall-keeper");
    adopt_orphans();
    KeeperSignals source(signals, parent);
    status = work(source);
  } catch (const std::system_error& error) {
    complaint = error.what() + limit_hint(error.code().value());
  } catch (const std::exception& error) {
    complaint = error.what();
  }
  end_descendants();
  if (!complaint.empty()) log_line("{}", complaint);
  return status;
}

bool has_terminal() { return static_cast<bool>(Fd(::open("/dev/tty", O_RDONLY | O_NONBLOCK))); }

/// The kernel also sends SIGHUP to a group that has a stopped member, when the last member with a
/// parent outside it exits. Ranks are such members.
bool has_lost_terminal(bool had_terminal) {
  if (!had_terminal) return false;
  // A session leader that exits sends the signal before it gives up the terminal.
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  return !has_terminal();
}

/// Returns the keeper's wait status.
int pass_signals_to(pid_t keeper, const sigset_t& signals, bool had_terminal) {
  for (;;) {
    siginfo_t info{};
    const int number = ::sigwaitinfo(&signals, &info);
    int status = 0;
    if (::waitpid(keeper, &status, WNOHANG) == keeper) return status;
    if (number <= 0 || number == SIGCHLD) continue;
    if (number == SIGHUP && info.si_code == SI_KERNEL && !has_lost_terminal(had_terminal)) continue;
    const bool from_terminal = number == SIGINT && info.si_code == SI_KERNEL;
    ::sigqueue(keeper, number, {.sival_int = from_terminal ? kFromTerminal : 0});
  }
}

}  // namespace

sigset_t watched_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGCHLD}) {
    ::sigaddset(&signals, number);
    // A shell starts background commands with SIGINT ignored, which ranks would inherit.
    std::signal(number, SIG_DFL);
  }
  struct sigaction hangup {};
  ::sigaction(SIGHUP, nullptr, &hangup);
  const bool under_nohup = hangup.sa_handler == SIG_IGN;
  if (!under_nohup) ::sigaddset(&signals, SIGHUP);
  return signals;
}

KeeperSignals::KeeperSignals(const sigset_t& signals, pid_t parent)
    : fd_(checked(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "watch signals")) {
  launcher = parent;
  struct sigaction action {};
  action.sa_handler = hurry_orphaned_keeper;
  ::sigaction(SIGALRM, &action, nullptr);
  sigset_t alarm;
  ::sigemptyset(&alarm);
  ::sigaddset(&alarm, SIGALRM);
  ::sigprocmask(SIG_UNBLOCK, &alarm, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGALRM);
  ::raise(SIGALRM);
}

std::optional<ReceivedSignal> KeeperSignals::next() {
  signalfd_siginfo info{};
  if (::read(fd_.get(), &info, sizeof info) != sizeof info) return std::nullopt;
  if (::getppid() != launcher)
    throw Error(Code::startup, "the launcher was killed; ending its ranks");
  return ReceivedSignal{static_cast<int>(info.ssi_signo),
                        info.ssi_code == SI_QUEUE && info.ssi_int == kFromTerminal};
}

int run_in_keeper(const std::function<int(KeeperSignals&)>& work) {
  const bool had_terminal = has_terminal();
  const sigset_t signals = watched_signals();
  sigset_t blocked = signals;
  // Printing to a closed pipe, or to the terminal from the background, must not end the clean-up.
  ::sigaddset(&blocked, SIGPIPE);
  ::sigaddset(&blocked, SIGTTOU);
  ::sigprocmask(SIG_BLOCK, &blocked, nullptr);
  adopt_orphans();

  // A shell may leave children of its own with us, such as the tee of `> >(tee log)`.
  const pid_t self = ::getpid();
  const auto inherited = ProcessTable().children(self);
  std::fflush(nullptr);
  const pid_t keeper = checked(::fork(), "start a process");
  if (keeper == 0) ::_exit(keep(work, signals, self));

  const int status = pass_signals_to(keeper, signals, had_terminal);
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  end_descendants(inherited);
  log_line("job failed: landfall-keeper was killed by {}", signal_name(WTERMSIG(status)));
  return 128 + WTERMSIG(status);
}

std::string signal_name(int number) {
  const char* name = ::sigabbrev_np(number);
  return name != nullptr ? fmt::format("SIG{}", name) : fmt::format("signal {}", number);
}

int status_for_shell(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

std::string describe_wait_status(int status) {
  return WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                           : "was killed by " + signal_name(WTERMSIG(status));
}

}  // namespace landfall
