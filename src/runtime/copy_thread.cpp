#include "runtime/copy_thread.hpp"

#include "base/clock.hpp"
#include "base/quiet_thread.hpp"
#include "base/spinner.hpp"

namespace landfall {

void CopyThread::stop() {
  stopping_ = true;
  bell_.ring();
  if (thread_.joinable()) thread_.join();
}

bool CopyThread::start() try {
  const std::scoped_lock lock(mutex_);
  if (!thread_.joinable()) thread_ = start_quiet_thread([this] { run(); });
  return true;
} catch (const Error&) {
  return false;
}

void CopyThread::run() {
  Spinner spinner;
  for (std::uint32_t rings = bell_.rings(); !stopping_; rings = bell_.rings()) {
    const Time now = clock_now();
    if (serve_()) {
      spinner.on_work(now, bell_.rung_at());
    } else if (!spinner.spin(now)) {
      bell_.wait(rings, std::chrono::hours(1));
    }
  }
}

}  // namespace landfall
