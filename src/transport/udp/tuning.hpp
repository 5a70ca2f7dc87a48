#pragma once

#include <cstdlib>

#include "transport/udp/wire.hpp"

// What was measured to choose these is in journal/blocks-are-puts.md.

namespace landfall {

inline std::uint64_t knob(const char* name, std::uint64_t fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : fallback;
}

// Sending.
/// What one pass sends before it looks at its socket again.
inline const std::size_t kSendBytesPerPass = knob("K_PASS", 220) << 10;
/// What one connection sends before the next has its turn.
inline const int kTrainsPerTurn = knob("K_TURN", 3);
/// Flags, signals and requests. A train has one segment size, so each of them would end it.
inline constexpr std::size_t kSmallPayload = 256;
/// One-sided calls of so few bytes need not wait for the congestion windows.
inline constexpr std::uint64_t kTrickle = 16 << 10;
/// What one request reads: two datagrams on loopback, and a small part of any window.
inline constexpr std::uint64_t kMostPerGet = 16 << 10;

// Acknowledging.
/// How long an acknowledgment waits for more to say, or for a train that goes its way. That of a
/// block waits for JobMap::small_step(), by when a commit may have made it needless.
inline constexpr Duration kAckDelay = std::chrono::microseconds(700);
/// Or for so many usual round trips, if that is longer, but at most as long as the next.
inline const int kRoundTripsPerAck = knob("K_RTTS", 8);
inline constexpr Duration kLongestAckDelay = std::chrono::milliseconds(100);
/// One that its sender has asked for waits for this share of a round trip.
inline const int kAckPatience = knob("K_PATIENCE", 4);
inline const std::uint64_t kClock = knob("K_CLOCK", 128) << 10;
/// For so long after a resend, blocks too are acknowledged and probed for without that wait.
inline constexpr Duration kLossMemory = std::chrono::seconds(1);
/// Timers this close share one look at all connections.
inline constexpr Duration kTimerGrain = std::chrono::microseconds(100);

// Credit.
/// What a put costs beyond its bytes: a socket charges this much for even the smallest datagram.
inline constexpr std::uint64_t kCostPerPut = 768;
/// A train of seven 8 KiB blocks.
inline constexpr std::uint64_t kTrainCost = 7 * (8192 + kCostPerPut);
inline const std::uint64_t kMostTrainsPerGrant = knob("K_GRANT", 2);
inline const std::uint64_t kMostStanding = knob("K_STANDING", 16) * kTrainCost;
inline const std::uint64_t kMostTraded = knob("K_TRADED", 8) * kTrainCost;
inline const std::uint64_t kAhead = knob("K_AHEAD", 4) * kTrainCost;

// Congestion.
/// A node has this much out at first, or a burst on a slow link would hold up its heartbeats,
inline const std::uint64_t kFirstFlight = knob("K_FIRST", 256) << 10;
/// and this much later, unless a long path needs more.
inline const std::uint64_t kAmpleFlight = knob("K_FLIGHT", 4096) << 10;
/// A step serves as many peers at once as can each have this much out.
inline const std::uint64_t kPeerFlight = knob("K_PEER", 256) << 10;
inline const int kFewestPeersAtOnce = knob("K_FEWEST", 4);
/// A queue on every path from a socket is that of its own link, and holds up its acknowledgments.
inline const Duration kLongUplinkQueue = std::chrono::milliseconds(knob("K_UPQ", 60));
/// A longer queue on any path would delay the news of a failure.
inline constexpr Duration kLongQueue = std::chrono::milliseconds(200);
inline const bool kTrades = knob("K_TRADE", 1);

}  // namespace landfall
