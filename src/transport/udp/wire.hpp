#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "shm/node_status.hpp"

namespace landfall {

enum class Kind : std::uint8_t {
  // Numbered, and resent until acknowledged.
  block,    ///< Part of a collective's block, for an open window.
  put,      ///< Part of a one-sided put.
  get,      ///< Carries Operands: see Piece.
  atomic,   ///< Carries Operands.
  reply,    ///< To a get or a fetching atomic.
  message,  ///< A vote or a decision.
  // Not numbered.
  ack,
  probe,  ///< Asks for an acknowledgment.
  busy,   ///< Answers a probe for a window that is not open.
  heartbeat,
  alarm,
};

enum Flag : std::uint8_t {
  kOrdered = 1,      ///< Takes effect only after every lower number of its channel.
  kEndsPut = 2,      ///< The last piece of its put.
  kFullProbe = 4,    ///< A probe of full size, or the acknowledgment that answers one.
  kWantsCredit = 8,  ///< `demand` is valid.
  kAckNow = 16,      ///< Its sender is running out of window.
  kBulk = 32,        ///< A put that the cache should not keep.
  kFragment = 128,   ///< The payload is a Fragment, and then that part of the real one.
};

/// The front of every datagram. An acknowledgment reads the fields as the comments' second halves
/// say, and its payload has a bit for each number from the first missing one, rounded down to 64.
struct Header {
  std::uint32_t crc = 0;  ///< CRC32C of the rest, seeded with the receiving node and thread.
  Kind kind = Kind::probe;
  std::uint8_t flags = 0;
  std::uint16_t node = 0;  ///< The sending node or, between ranks, the sending rank.
  JobKey key = {};
  std::uint64_t number = 0;  ///< In its channel | the first missing number
  std::uint32_t stamp = 0;   ///< The sender's clock | the newest stamp received
  std::uint16_t length = 0;  ///< Of the payload. Padding may follow it.
  std::uint16_t target = 0;  ///< A local rank of the receiving node | how long it was held
  std::uint64_t offset = 0;  ///< In the block, heap or reply; a probe's demand | credit granted
  std::uint64_t window = 0;  ///< Of a stream | that, or a lane's standing credit
  std::uint32_t source = 0;  ///< A block's team rank, or an AccessId | reordering seen, in µs
  std::uint32_t demand = 0;  ///< The low bits of all the credit that the sender has wanted so far.
};
static_assert(sizeof(Header) == 64 && std::has_unique_object_representations_v<Header>);

struct Fragment {
  std::uint32_t payload_crc;
  std::uint16_t offset;  ///< In whole cache lines.
  std::uint16_t total;
};

struct Datagram {
  Header header;
  Bytes payload;
};

inline constexpr std::size_t kIpAndUdpHeaders = 28;
/// The most that one send may hand the kernel to cut into datagrams.
inline constexpr std::size_t kTrainBytes = 65535 - kIpAndUdpHeaders;
inline constexpr std::size_t kTrainDatagrams = 64;

/// Whole cache lines.
constexpr std::size_t max_payload(int mtu) {
  return (mtu - kIpAndUdpHeaders - sizeof(Header)) / kCacheLine * kCacheLine;
}

/// Pieces as equal as whole cache lines allow, since a train has one segment size.
constexpr std::uint16_t piece_size(std::uint64_t bytes, std::size_t max_payload) {
  const std::uint64_t pieces = divide_up(bytes, max_payload);
  return static_cast<std::uint16_t>(pieces == 1 ? bytes
                                                : round_up(divide_up(bytes, pieces), kCacheLine));
}

/// Microseconds, which wrap after 71 minutes: only differences mean anything.
inline std::uint32_t stamp_of(Time time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / std::chrono::microseconds(1));
}

std::uint32_t crc_of(Bytes bytes);

/// Adds the key, the sender, the length and the checksum, for `thread` of node `to`, or with
/// kRankSocket for rank `to`.
void seal(Header& header, Bytes payload, const JobKey& key, int from, int to, int thread);

/// Empty unless `bytes` is a whole datagram from another node of this job to this thread.
std::optional<Datagram> unseal(Bytes bytes, const JobMap& job, int node, int thread);

}  // namespace landfall
