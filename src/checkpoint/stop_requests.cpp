#include "checkpoint/stop_requests.hpp"

#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <mutex>

#include "bootstrap/launcher_ending.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr std::array kSignals{SIGTERM, SIGHUP, SIGUSR1};

std::mutex mutex;
int watchers = 0;
std::array<struct sigaction, NSIG> earlier{};  // By signal.
std::atomic<bool> has_signal = false;

void note_signal(int number, siginfo_t* info, void* context) {
  has_signal = true;
  const struct sigaction& own = earlier[number];
  if (own.sa_handler == SIG_DFL) return;
  (own.sa_flags & SA_SIGINFO) != 0 ? own.sa_sigaction(number, info, context)
                                   : own.sa_handler(number);
}

struct sigaction action_of(int number) {
  struct sigaction action {};
  ::sigaction(number, nullptr, &action);
  return action;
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
  if (--watchers != 0) return;
  for (const int number : kSignals) {
    if (action_of(number).sa_sigaction == note_signal)
      ::sigaction(number, &earlier[number], nullptr);
  }
}

bool StopRequests::is_due(Seconds reserve) {
  const auto now = std::chrono::steady_clock::now();
  longest_gap_ = std::max<Seconds>(longest_gap_, now - asked_at_.value_or(now));
  asked_at_ = now;
  return has_signal || launcher_has_told_to_end() ||
         (end_ && *end_ - std::chrono::system_clock::now() < reserve + longest_gap_);
}

}  // namespace landfall
