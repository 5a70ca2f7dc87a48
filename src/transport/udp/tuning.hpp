#pragma once

#include "transport/udp/wire.hpp"

// journal/blocks-are-puts.md has the runs behind these: 64x16 on one machine and on 64, and 32x8 on
// shaped links.

namespace landfall {

// Sending.
/// What one pass sends before it looks at its socket again. A quarter of it cost a tenth at 32x16.
inline constexpr std::size_t kSendBytesPerPass = 220 << 10;
/// What one connection sends before the next has its turn.
inline constexpr int kTrainsPerTurn = 4;
/// Flags, signals and requests. A train has one segment size, so each of them would end it.
inline constexpr std::size_t kSmallPayload = 256;
/// One-sided calls of so few bytes need not wait for the congestion windows.
inline constexpr std::uint64_t kTrickle = 16 << 10;
/// What one request reads: two datagrams on loopback, and a small part of any window.
inline constexpr std::uint64_t kMostPerGet = 16 << 10;
/// A peer that has had its turn gets so long to use it, beyond the time that the links take.
inline constexpr Duration kTurnPatience = std::chrono::milliseconds(50);

// Acknowledging.
/// How long that of a one-sided call waits for more to say, or for a train that goes its way.
inline constexpr Duration kAckDelay = std::chrono::microseconds(700);
/// That of a block is needed only to find a lost tail. It waits for so many usual round
/// trips, or for JobMap::small_step(), by when a commit or other data has mostly made it needless.
inline constexpr int kRoundTripsPerAck = 8;
inline constexpr Duration kLongestAckDelay = std::chrono::milliseconds(100);
/// A node votes to few others in any job, so that of a vote waits as in a job of so many nodes.
inline constexpr int kNodesPerVoteAck = 8;
/// A step that has come to rest tells the peers whose blocks it may lack, if they are so few.
inline constexpr std::size_t kMostMissedPeers = 8;
/// One that is asked for, or reports a gap, waits for this part of a round trip. That halved the
/// lone acknowledgments between 32 machines.
inline constexpr int kWaitsPerRoundTrip = 4;
/// A sender that needs its window asks for one after so many bytes.
inline constexpr std::uint64_t kAckStride = 128 << 10;
/// For so long after a resend, all is acknowledged and probed for as one-sided calls are.
inline constexpr Duration kLossMemory = std::chrono::seconds(1);
/// Timers this close share one look at all connections.
inline constexpr Duration kTimerGrain = std::chrono::microseconds(100);

// Napping. Between 64 machines on tunnelled links it saved two fifths of a step: see
// journal/where-the-time-goes.md.
/// Where datagrams spend so long on their way there and back, a lane lets arrivals gather,
inline constexpr Duration kLeastWayToNap = std::chrono::microseconds(1500);
/// for this part of a round trip, and no longer than this.
inline constexpr int kNapsPerRoundTrip = 16;
inline constexpr Duration kLongestNap = std::chrono::milliseconds(2);

// Routes.
/// Ranks race their flows only on a node with so few of them.
inline constexpr std::size_t kMostRacingRanks = 2;
/// How often a node that goes unheard tries a spare flow. Seven tries fit well into a harmless gap.
inline constexpr Duration kSeekPeriod = std::chrono::milliseconds(50);

// Credit.
/// What a put costs beyond its bytes: a socket charges this much for even the smallest datagram.
inline constexpr std::uint64_t kCostPerPut = 768;
/// A block of 8 KiB, and a train of them.
inline constexpr std::uint64_t kBlockCost = 8192 + kCostPerPut;
inline constexpr std::uint64_t kTrainCost = 7 * kBlockCost;
/// Standing credit takes at most half of a lane's limit, and this much for one peer.
inline constexpr std::uint64_t kMostStanding = 16 * kTrainCost;
/// Each grant may cost a datagram.
inline constexpr std::uint64_t kMostTrainsPerGrant = 4;
/// Grants stop at this part of the pool, and leave the rest to trades, which cost none.
inline constexpr std::uint64_t kGrantedEighths = 5;
/// Trades add no more to what one peer holds.
inline constexpr std::uint64_t kMostTraded = 8 * kTrainCost;
/// How far a sender announces its demand beyond what it has in flight.
inline constexpr std::uint64_t kDemandAhead = 6 * kTrainCost;
/// A socket's limit grows by so many times what is on the wire. Only part of a limit is granted, in
/// whole trains, and with half this a path of 40 ms stayed at one train.
inline constexpr std::uint64_t kLongPathGain = 3;

// Congestion.
/// A node has this much out at first, or a burst on a slow link would hold up its heartbeats,
inline constexpr std::uint64_t kFirstFlight = 256 << 10;
/// and each lane this much later, unless a long path needs more. With half, eight lanes took a
/// third longer for puts.
inline constexpr std::uint64_t kAmpleFlight = 1 << 20;
/// A node's lanes share this while its link is the limit. Twice as much overflowed tunnelled links.
/// See journal/all-cores.md.
inline constexpr std::uint64_t kNodeFlight = 4 << 20;
/// The link is the limit if most of a round waits this long for it.
inline constexpr Duration kStandingQueue = std::chrono::milliseconds(1);
/// Data that waits longer on its way keeps a link busy. Less may be the time that sending takes.
inline constexpr Duration kBusyLinkQueue = std::chrono::microseconds(100);
/// A step serves as many peers at once as can each have this much out, and at least so many.
inline constexpr std::uint64_t kPeerFlight = 512 << 10;
inline constexpr std::uint64_t kFewestPeersAtOnce = 4;
/// A queue on every path from a socket is that of its own link, and holds up its acknowledgments.
inline constexpr Duration kLongUplinkQueue = std::chrono::milliseconds(60);
/// Where a tenth is lost by chance, so many full probes in a row are lost once in 10,000 times.
inline constexpr int kTellingProbeLosses = 4;
/// A longer queue on any path would delay the news of a failure.
inline constexpr Duration kLongQueue = std::chrono::milliseconds(200);

}  // namespace landfall
