#include "runtime/copy_thread.hpp"

#include "base/clock.hpp"
#include "base/quiet_thread.hpp"
#include "base/spinner.hpp"

namespace landfall {

CopyThread::~CopyThread() {
  stopping_ = true;
  request_.owner_bell.ring();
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
  Bell& bell = request_.owner_bell;
  Spinner spinner;
  for (std::uint32_t rings = bell.rings(); !stopping_; rings = bell.rings()) {
    const Time now = clock_now();
    if (loans_.serve(request_, halt_)) {
      spinner.on_work(now, bell.rung_at());
    } else if (!spinner.spin(now)) {
      bell.wait(rings, std::chrono::hours(1));
    }
  }
}

}  // namespace landfall
