#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdlib>
#include <functional>

#include "base/clock.hpp"
#include "base/waiting.hpp"
#include "bootstrap/launcher_link.hpp"
#include "bootstrap/packet.hpp"
#include "settings/settings.hpp"

namespace landfall {

/// Under --hosts, the packet socket on which the deputy gives receipts, as describe_link() has it.
inline constexpr const char* kReceiptsVariable = "LANDFALL_RECEIPTS";

/// Under --hosts, a write to a standard stream succeeds long before `landfall run` has repeated it.
/// This asks whether it has repeated all of this host's so far. A byte on the attached socket means
/// yes, and its end means that it never will.
class OutputReceipt {
 public:
  enum class State { unasked, awaited, written, lost };

  /// A request for a receipt that also covers a loss of power on that machine.
  static constexpr const char* kSynced = "synced";

  OutputReceipt() = default;
  explicit OutputReceipt(const char* request) : request_(request) {}

  /// Never waits.
  State advance() {
    if (state_ == State::unasked) state_ = ask();
    if (state_ != State::awaited) return state_;
    char answer = 0;
    const ssize_t count = ::recv(fd(), &answer, 1, MSG_DONTWAIT);
    if (count < 0 && errno == EAGAIN) return state_;
    answer_ = {};
    return state_ = count > 0 ? State::written : State::lost;
  }

  /// Returns whether it is written. `check` is called during the wait, and may throw.
  bool await(const std::function<void()>& check = [] {}) {
    constexpr Duration kCheckPeriod = std::chrono::milliseconds(10);
    for (; advance() != State::written && state_ != State::lost; check())
      wait_any_readable({fd()}, clock_now() + kCheckPeriod);
    return state_ == State::written;
  }

  /// Readable when advance() is due, or negative.
  int fd() const { return answer_.get(); }

 private:
  State ask() {
    const std::string link = environment_value(kReceiptsVariable).value_or("-1");
    const int deputy = std::atoi(link.c_str());
    if (describe_link(deputy, deputy) != link) return State::written;
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) < 0)
      return State::lost;
    Fd answer(ends[0]);
    const int error = send_packet(deputy, request_, Fd(ends[1]).get());
    if (error != 0) return error == EAGAIN || error == ETOOMANYREFS ? State::unasked : State::lost;
    answer_ = std::move(answer);
    return State::awaited;
  }

  const char* request_ = "?";
  State state_ = State::unasked;
  Fd answer_;
};

}  // namespace landfall
