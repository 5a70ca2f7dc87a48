#pragma once

#include <initializer_list>
#include <memory>

#include "base/time.hpp"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's own name.
}

namespace landfall {

/// Where the keeper sleeps. Connections make progress only in here.
class EventLoop {
 public:
  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  /// Returns when one of `fds` is readable, a connection has news, or the deadline has come.
  /// Negative ones are ignored.
  void wait(std::initializer_list<int> fds, Time deadline);

  asio::io_context& context() { return *context_; }

 private:
  std::unique_ptr<asio::io_context> context_;
};

}  // namespace landfall
