#include "runtime/copy_thread.hpp"

#include "base/quiet_thread.hpp"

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
  for (std::uint32_t rings = bell.rings(); !stopping_; rings = bell.rings()) {
    if (!loans_.serve(request_, halt_)) bell.wait(rings, std::chrono::hours(1));
  }
}

}  // namespace landfall
