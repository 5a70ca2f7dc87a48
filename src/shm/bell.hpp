#pragma once

#include <atomic>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace landfall {

/// Lets threads of one process sleep until another has news. It carries no meaning of its own:
/// read rings(), look at the state, and only then wait.
class alignas(kCacheLine) Bell {
 public:
  std::uint32_t rings() const { return rings_.load(); }
  Time rung_at() const { return rung_at_.load(std::memory_order_relaxed); }
  void ring();
  /// Returns after a ring beyond `seen`, after `timeout`, or for no reason.
  void wait(std::uint32_t seen, Duration timeout);

 private:
  std::atomic<std::uint32_t> rings_;
  std::atomic<std::uint32_t> sleepers_;
  std::atomic<Time> rung_at_;
};

}  // namespace landfall
