#include "engine/lane.hpp"

namespace landfall {
namespace {

/// What one pass copies within the node before it looks at its socket again.
constexpr std::size_t kCopyBytesPerPass = 64 << 10;
/// Copies fill the gaps that the network leaves, since only the network has a latency to hide.
constexpr std::size_t kCopyBytesPerBusyPass = 8 << 10;

}  // namespace

Lane::Lane(const Node& node, int index, const Uplink& uplink, const LaneConfig& config)
    : node_(node),
      status_(node.status.threads[index]),
      landing_(node),
      shm_(landing_),
      udp_(node, index, landing_, uplink, config),
      origin_(node, index, shm_, udp_) {}

void Lane::begin(Time now) {
  if (!halted_ && node_.status.halt.load() != 0) {
    halted_ = true;
    status_.halted.store(1);
    node_.waker.wake_thread(kControl);
  }
  if (halted_) return;
  status_.ran_at.store(now, std::memory_order_relaxed);
  udp_.begin(now);
}

void Lane::receive(Bytes bytes) {
  if (!halted_) udp_.receive(bytes);
}

bool Lane::finish() {
  if (halted_) return false;
  landing_.wake_watchers();
  origin_.report_completions();
  const bool has_new_work = origin_.post_requests();
  const bool is_busy = udp_.send();
  const bool has_copied = shm_.progress(is_busy ? kCopyBytesPerBusyPass : kCopyBytesPerPass);
  landing_.wake_watchers();
  origin_.report_completions();
  return has_new_work || is_busy || has_copied;
}

}  // namespace landfall
