#pragma once

#include "shm/path_limits.hpp"
#include "transport/udp/pacer.hpp"
#include "transport/udp/tuning.hpp"

// How a node finds out what the path to another carries. It starts from the job's MTU, with trains,
// and has three sources of bad news:
//
// - An ICMP message names a smaller MTU.
// - The kernel refuses a send, because of the route's MTU or because it cannot segment.
// - A black hole: data keeps vanishing, though the peer answers small probes.
//
// The first two give a limit, and the third a guess. PathLimits keeps both for all the node's
// sockets until they expire, which is the only way back up.

namespace landfall {

/// What has vanished on one connection since anything arrived.
struct BlackHole {
  std::size_t largest_payload = 0;
  bool were_many = false;  ///< Pieces in each round of resends, so that they formed trains.
  /// How long the rounds took, if they are too slow to try one way of sending after another.
  Duration wasted = {};
};

/// Tells a black hole from chance, by one connection's losses.
class BlackHoleDetector {
 public:
  void on_send(std::size_t payload) { largest_payload_ = std::max(largest_payload_, payload); }
  void on_arrival(std::size_t payload, bool was_resent) {
    // Small pieces pass where large ones vanish.
    if (was_resent || payload > kSmallPayload) streak_ = {};
  }
  /// A piece that last left at `sent` has now been lost so many `times`.
  void on_loss(std::size_t payload, int times, bool was_resent, Time sent, Time now);
  /// One acknowledgment has shown resends to be lost.
  void on_lost_round() { ++streak_.rounds; }

  /// Whether the losses since the last arrival are too many for chance, or the pacer leaves no time
  /// to find out.
  bool suspects(bool is_paced) const;
  /// Whether one piece has been lost too often for chance, whatever else has arrived meanwhile, or
  /// nothing has arrived in two slow rounds.
  bool is_sure() const { return streak_.wasted != Duration{} || hopeless_pieces_ != 0; }
  // Each returns the evidence of the test above, and forgets all.
  BlackHole take_suspected();
  BlackHole take_sure();

  std::size_t largest_payload() const { return largest_payload_; }

 private:
  /// The losses since anything arrived.
  struct Streak {
    int rounds = 0;
    int pieces = 0;
    Duration wasted = {};
    Time first_slow_loss = kNever;  ///< When that was found.
  };

  Streak streak_;
  int hopeless_pieces_ = 0;
  std::size_t largest_payload_ = 0;
};

/// Turns the bad news into limits.
class MtuSearch {
 public:
  using Limit = PathLimits::Limit;

  MtuSearch(PathLimits& limits, const JobMap& job) : limits_(limits), job_(job) {}

  Limit limit(int node, Time now) const { return limits_.get(node, job_.mtu, now); }
  /// Under the pacer, a guess would expire before that peer's next turn, and the losses of finding
  /// out again would keep the rate down.
  Limit limit(int node, Time now, const Pacer& pacer) const {
    if (pacer.rate() == 0) return limit(node, now);
    const Limit known = limits_.last(node, job_.mtu);
    return pacer.is_crawling() ? safest(known) : known;
  }

  void on_icmp(int node, int path_mtu, Time now);
  /// The kernel has refused packets of `bytes` on a route with `route_mtu`.
  void on_refusal(int node, int bytes, bool was_train, int route_mtu, Time now);
  /// Takes one step down: no trains, then trains of smaller datagrams.
  void on_black_hole(int node, const BlackHole& hole, Duration round_trip, Time now,
                     const Pacer& pacer);

 private:
  /// A route may be known to take even less than every path should.
  static Limit safest(Limit known) { return {std::min(known.mtu, kSmallestMtu), false}; }

  PathLimits& limits_;
  const JobMap& job_;
};

}  // namespace landfall
