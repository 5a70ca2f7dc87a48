#pragma once

#include "shm/ring.hpp"

namespace landfall {

/// A ring of completions whose reader says how many it needs before it is worth waking.
/// A wake-up costs both sides more than a put does. All zeroes is an empty queue.
template <std::size_t kCapacity>
class CompletionQueue : public Ring<std::uint16_t, kCapacity> {
 public:
  /// For the reader: asks for one wake-up, when `count` are there. The least of several counts
  /// holds. True if they are there already, and the reader must wake itself.
  bool notify_at(std::uint64_t count) {
    const std::uint64_t total = this->read() + count;
    const std::uint64_t earlier = wanted_.load();
    if (earlier != 0 && earlier <= total) return false;
    wanted_.exchange(total);
    return takes_notification();
  }

  /// For the writer, after it has pushed: whether to wake the reader.
  bool takes_notification() {
    // A read-modify-write, so that a reader who is just asking sees what was pushed.
    const std::uint64_t wanted = wanted_.fetch_add(0);
    if (wanted == 0 || this->written() < wanted) return false;
    wanted_.store(0);
    return true;
  }

 private:
  alignas(kCacheLine) std::atomic<std::uint64_t> wanted_;
};

}  // namespace landfall
