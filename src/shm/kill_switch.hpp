#pragma once

#include <fcntl.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "base/fd.hpp"

namespace landfall {

/// A pipe that makes the kernel kill its creator when anybody writes to it. Unlike a signal to a
/// pid or a pidfd, that works from another PID namespace.
class KillSwitch {
 public:
  KillSwitch() {
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "create a pipe");
    armed_ = Fd(ends[0]);
    trigger_ = Fd(ends[1]);
    checked(fcntl(armed_.get(), F_SETOWN, getpid()), "own a pipe");
    checked(fcntl(armed_.get(), F_SETSIG, SIGKILL), "choose a pipe's signal");
    checked(fcntl(armed_.get(), F_SETFL, O_ASYNC), "arm a pipe");
  }

  const Fd& trigger() const { return trigger_; }

  /// Swallows the SIGPIPE that it causes if the creator is gone.
  static void pull(const Fd& trigger) {
    sigset_t broken{};
    sigset_t before{};
    sigemptyset(&broken);
    sigaddset(&broken, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &broken, &before);
    const timespec at_once{};
    if (write(trigger.get(), "!", 1) < 0 && errno == EPIPE)
      sigtimedwait(&broken, nullptr, &at_once);
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

 private:
  Fd trigger_;
  Fd armed_;  ///< Closed first, since closing the last trigger fires too.
};

}  // namespace landfall
