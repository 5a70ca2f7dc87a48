#pragma once

#include <array>

#include "base/fd.hpp"
#include "base/ip_address.hpp"

namespace landfall {

/// A rail is one card of every node. All rails of a job have addresses of one family.
inline constexpr int kMaxRails = 4;

/// A node's card on one rail.
struct RailEnd {
  IpAddress ip;
  /// The index of this machine's card that must carry datagrams to `ip`, or 0 if the route decides.
  int card = 0;
  int megabits = 0;                ///< The speed that the card reports, or 0.
  std::array<char, 16> name = {};  ///< As its own machine calls it. It ends with a zero.
};

using RailEnds = std::array<RailEnd, kMaxRails>;
/// Those of one thread or rank, which have the same port. Empty beyond the job's rails.
using RailSockets = std::array<Fd, kMaxRails>;

}  // namespace landfall
