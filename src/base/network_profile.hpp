#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace landfall {

inline constexpr Duration kBriefHold = std::chrono::microseconds(10);

/// What the transport does to its own outgoing datagrams. Shares are from 0 to 1.
struct NetworkProfile {
  Duration delay{};    ///< Added to every datagram.
  Duration jitter{};   ///< The most that is added on top, drawn evenly.
  double reorder = 1;  ///< The share of datagrams that get jitter.
  double loss = 0;
  double duplicate = 0;
  double corrupt = 0;
  std::uint64_t rate = 0;  ///< Bits a second that a node may send. 0: no limit.
  /// A program cannot misuse blocks and votes, so in place of jitter those only let one datagram
  /// pass, or wait for kBriefHold.
  bool is_light = false;
};

}  // namespace landfall
