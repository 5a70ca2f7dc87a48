#pragma once

#include <csignal>
#include <functional>
#include <optional>
#include <string>

#include "base/fd.hpp"
#include "base/time.hpp"

// The launcher is two processes, so that whichever is killed, the other cleans up. The one that the
// user started only passes on signals. Its child, the keeper, does the work.

namespace landfall {

/// `timeout` and batch systems deliver one signal by several ways at once. That is not a second
/// one.
inline constexpr Duration kSameInterrupt = std::chrono::seconds(1);

struct ReceivedSignal {
  int number = 0;
  bool group_has_it = false;  ///< A terminal sends Ctrl-C to the whole process group.
};

/// Those that are passed on to ranks, and SIGCHLD. None of them is ignored afterwards.
sigset_t watched_signals();

/// The keeper's signals, as a descriptor to poll.
class KeeperSignals {
 public:
  KeeperSignals(const sigset_t& signals, pid_t parent);

  int fd() const { return fd_.get(); }
  /// The next signal for the ranks, or SIGCHLD. Throws Error when the launcher has been killed.
  std::optional<ReceivedSignal> next();

 private:
  Fd fd_;
};

/// Runs `work` in the keeper and returns its result, once no descendant is left. What `work` throws
/// is printed, and gives 1.
int run_in_keeper(const std::function<int(KeeperSignals&)>& work);

/// "SIGKILL"
std::string signal_name(int number);
/// "exited with status 3" or "was killed by SIGKILL"
std::string describe_wait_status(int status);
/// A shell reports a signal as an exit status.
int status_for_shell(int wait_status);

}  // namespace landfall
