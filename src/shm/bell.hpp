#pragma once

#include <atomic>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace landfall {

/// Lets a rank's threads sleep until another process has news. It carries no meaning of its own:
/// doze(), look at the state once more, and only then sleep.
class alignas(kCacheLine) Bell {
 public:
  /// Returns rings().
  std::uint32_t doze() {
    ++dozers_;
    return rings();
  }
  void rouse() { --dozers_; }
  /// Without any, news that was stored with a full fence needs no ring.
  bool has_dozers() const { return dozers_.load() != 0; }

  std::uint32_t rings() const { return rings_.load(); }
  Time rung_at() const { return rung_at_.load(std::memory_order_relaxed); }
  /// Wakes those in wait(). Returns the name that poll_on() left, to be woken in its own way, or 0.
  std::uint64_t ring();
  /// Returns after a ring beyond `seen`, after `timeout`, or for no reason.
  void wait(std::uint32_t seen, Duration timeout);
  /// For the one thread that sleeps on sockets instead. 0 takes it back.
  void poll_on(std::uint64_t name) { poller_.store(name); }

 private:
  std::atomic<std::uint32_t> rings_;
  std::atomic<std::uint32_t> dozers_;
  std::atomic<std::uint32_t> sleepers_;
  std::atomic<std::uint64_t> poller_;
  std::atomic<Time> rung_at_;
};

}  // namespace landfall
