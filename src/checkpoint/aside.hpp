#pragma once

#include <future>
#include <memory>

#include "base/quiet_thread.hpp"

namespace landfall {

/// In a thread that is left behind if it takes too long. Without a thread it takes that risk.
std::future<void> begin_aside(const auto& flush) {
  const auto task = std::make_shared<std::packaged_task<void()>>(flush);
  auto done = task->get_future();
  try {
    start_quiet_thread([task] { (*task)(); }).detach();
  } catch (const Error&) {
    (*task)();
  }
  return done;
}

}  // namespace landfall
