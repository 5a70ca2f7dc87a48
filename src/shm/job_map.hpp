#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/driver.hpp"
#include "base/time.hpp"

namespace landfall {

inline constexpr int kMaxRanks = 16384;
inline constexpr int kMaxNodes = 1024;
inline constexpr int kMaxRanksPerNode = 512;
inline constexpr int kMaxLanes = 16;
inline constexpr int kSmallestMtu = 1280;
/// The least that we take from a route or from ICMP. Linux's own default is the same.
inline constexpr int kLeastRouteMtu = 552;

using JobKey = std::array<std::uint64_t, 2>;

struct Place {
  std::uint16_t node;
  std::uint16_t local;  ///< Among the node's ranks, in rank order.
};

/// What every rank and engine of a job agrees on.
struct JobMap {
  JobKey key;
  int ranks;
  int nodes;
  int lanes;
  int rails;
  int radix;  ///< 0 leaves it to each team.
  int mtu;
  std::uint64_t heap_bytes;
  bool is_ipv6;
  /// Whether switches or bonds may lie between the nodes, so that a source port can change the
  /// path.
  bool may_have_many_paths;
  /// How many bytes of datagrams every socket can be relied on to hold.
  std::uint64_t socket_bytes;
  int crowding;         ///< Ranks to a core on the fullest machine, rounded up.
  Driver driver;        ///< What LANDFALL_DRIVER says.
  Duration silence;     ///< The limit once the job runs.
  Duration join_limit;  ///< The limit until then.
  std::array<Place, kMaxRanks> places;

  /// About how long a rank needs to send something to each of so many nodes. Timers that should
  /// not fire in a small step are multiples of this. See journal/timers.md.
  Duration sweep(int node_count) const {
    return std::min<Duration>(crowding * node_count * std::chrono::microseconds(30),
                              std::chrono::milliseconds(20));
  }
  /// A step of small blocks is mostly over by then.
  Duration small_step(int node_count) const {
    return std::chrono::milliseconds(1) + 3 * sweep(node_count);
  }
  Duration small_step() const { return small_step(nodes); }

  /// A rank's one-sided calls all take this lane, so each pair keeps to one connection.
  int lane_of_local(int local) const { return local % lanes; }
};

}  // namespace landfall
