#include "base/log.hpp"

#include <unistd.h>

#include <atomic>
#include <system_error>
#include <thread>

namespace landfall {

void log_without_waiting(std::string line) {
  constexpr int kMostWaiting = 64;
  static std::atomic<int> waiting;
  if (waiting.load() >= kMostWaiting) return;
  ++waiting;
  try {
    std::thread([line = std::move(line)] {
      // Not through stdio, whose lock exit() may wait for.
      [[maybe_unused]] const auto written = write(STDERR_FILENO, line.data(), line.size());
      --waiting;
    }).detach();
  } catch (const std::system_error&) {
    --waiting;
  }
}

}  // namespace landfall
