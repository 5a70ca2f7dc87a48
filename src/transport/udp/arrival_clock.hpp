#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace landfall {

/// Turns the kernel's stamps on a socket's datagrams, which are by the wall clock, into times.
///
/// The wall clock may be stepped while a datagram waits. One arrival that is dated too early makes
/// all later ones seem queued, whereas one that is dated too late does no lasting harm.
class ArrivalClock {
 public:
  ArrivalClock(Time now, Duration wall) : now_(now), epoch_(now - wall), old_epoch_(epoch_) {}

  /// Call it after each read of the socket, with the wall clock read after `now`.
  void set(Time now, Duration wall) {
    now_ = now;
    epoch_ = now - wall;
  }
  /// All that has arrived has been dated.
  void on_empty_socket() { old_epoch_ = epoch_; }

  Time date(Duration stamp) const {
    const auto [early, late] = std::minmax({epoch_ + stamp, old_epoch_ + stamp});
    return late <= now_ ? late : std::min(early, now_);
  }

 private:
  Time now_;
  Time epoch_;      ///< When the wall clock read zero,
  Time old_epoch_;  ///< and the same before the datagrams in the socket had arrived.
};

}  // namespace landfall
