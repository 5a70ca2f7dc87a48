#include "launcher/rendezvous/event_loop.hpp"

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <vector>

#include "base/clock.hpp"

namespace landfall {
namespace {

/// So that neither a sender nor hundreds of handshakes keep the launcher from its ranks.
constexpr Duration kLongestTurn = std::chrono::milliseconds(50);

}  // namespace

EventLoop::EventLoop() : context_(std::make_unique<asio::io_context>(1)) {}

EventLoop::~EventLoop() = default;

void EventLoop::wait(std::initializer_list<int> fds, Time deadline) {
  std::vector<asio::posix::stream_descriptor> watched;
  watched.reserve(fds.size());
  for (const int fd : fds) {
    if (fd < 0) continue;
    watched.emplace_back(*context_, fd)
        .async_wait(asio::posix::descriptor_base::wait_read, [](const std::error_code&) {});
  }
  context_->restart();
  // Asio's clock lags behind ours by the machine's suspensions.
  const Time now = clock_now();
  context_->run_one_for(std::clamp(deadline, now, now + std::chrono::hours(24)) - now);
  for (auto& descriptor : watched) descriptor.release();
  context_->restart();
  const Time end = clock_now() + kLongestTurn;
  while (context_->poll_one() > 0 && clock_now() < end) continue;
}

}  // namespace landfall
