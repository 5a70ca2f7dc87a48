#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace landfall {

/// Estimates how much of the credit that a lane has granted is in the network, not in its socket.
///
/// That is what the socket drains in a round trip. But a round trip includes the wait in the socket
/// itself, so the usual one counts only while the lane keeps emptying it, and else the best one.
class Transit {
 public:
  explicit Transit(std::uint64_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  void on_receive(std::uint64_t bytes) {
    drained_ += bytes;
    run_ += bytes;
    longest_run_ = std::max(longest_run_, run_);
  }
  void on_empty_socket() { run_ = 0; }

  bool is_due(Time now) const { return now - since_ >= period_; }

  /// Starts the next period too.
  std::uint64_t estimate(Time now, Duration best_round_trip, Duration usual_round_trip) {
    const auto drained_in = [&](Duration time) { return drained_ * time / (now - since_); };
    std::uint64_t bytes = on_wire_ = drained_in(best_round_trip);
    if (longest_run_ < buffer_bytes_ / 4) {
      // A lane that stalls still has to hold most of what comes meanwhile.
      bytes = std::max(bytes, std::min(drained_in(usual_round_trip), 2 * buffer_bytes_));
    }
    since_ = now;
    period_ = std::max(kShortestPeriod, best_round_trip);  // Data may come in one burst for each.
    drained_ = longest_run_ = 0;
    return bytes;
  }
  /// The part of the last estimate that is in no queue.
  std::uint64_t on_wire() const { return on_wire_; }

 private:
  static constexpr Duration kShortestPeriod = std::chrono::milliseconds(20);

  std::uint64_t buffer_bytes_;
  Time since_;
  Duration period_ = kShortestPeriod;
  std::uint64_t on_wire_ = 0;
  std::uint64_t drained_ = 0;
  std::uint64_t run_ = 0;  ///< Bytes since the socket was last found empty.
  std::uint64_t longest_run_ = 0;
};

}  // namespace landfall
