#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace landfall {

/// What the transport does to its own outgoing datagrams. Shares are from 0 to 1.
struct NetworkProfile {
  Duration delay{};    ///< Added to every datagram.
  Duration jitter{};   ///< The most that is added on top, drawn evenly.
  double reorder = 1;  ///< The share of datagrams that get jitter.
  double loss = 0;
  double duplicate = 0;
  double corrupt = 0;
  std::uint64_t rate = 0;  ///< Bits a second that a node may send. 0: no limit.
};

}  // namespace landfall
