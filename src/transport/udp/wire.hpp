#pragma once

#include <bit>
#include <optional>

#include "base/bytes.hpp"
#include "shm/node_status.hpp"

namespace landfall {

enum class Kind : std::uint8_t {
  // Numbered, and resent until acknowledged.
  put,      ///< Part of a block or of a one-sided put.
  get,      ///< Carries Operands: see Piece.
  atomic,   ///< Carries Operands.
  reply,    ///< To a get or a fetching atomic.
  message,  ///< A vote or a decision. Its `source` is the stamp of when it was posted.
  ask,      ///< Blocks wait until their targets have opened this region.
  notice,   ///< Answers that, with a bit for each target that has.
  cancel,   ///< No more comes for this region. Its `offset` is credit that will stay unused.
  // Not numbered.
  ack,    ///< Has a bit for each number from the first missing one, rounded down to 64.
          ///< Its address is a SpeedReport.
  probe,  ///< Asks for an acknowledgment. Its `offset` is the whole demand, and `source` counts the
          ///< full ones.
  heartbeat,
  alarm,
  obituary,  ///< The engine of the sending node has died, or it leaves by the decision that
             ///< follows.
  status,    ///< Between the status threads of two engines: see Survey.
  inquiry,   ///< See Inquiries.
  detour,  ///< See UdpDetours. On a socket it carries a fabric's datagram, and on a fabric a hail.
};

enum Flag : std::uint8_t {
  kOrdered = 1,     ///< Takes effect only after every lower number of its connection.
  kEndsPut = 2,     ///< The last piece of its put.
  kFullProbe = 4,   ///< A probe of full size, or the acknowledgment that answers one.
  kEager = 8,       ///< Its region may not be open yet.
  kAckNow = 16,     ///< Its sender needs the window that it takes.
  kBulk = 32,       ///< A put that the cache should not keep.
  kAllOpen = 64,    ///< All targets at its sender have opened the region.
  kFragment = 128,  ///< The payload is a Fragment, and then that part of the real one.
};

// A probe gives three of those its own meanings.
/// It is to be answered on spare flows too.
inline constexpr Flag kSeeksRoute = kEager;
/// Its receiver should seek a route as well.
inline constexpr Flag kHearsNothing = kAckNow;
/// It only fills the link ahead of another, and gets no answer.
inline constexpr Flag kOnlyPads = kBulk;

/// Where a piece takes effect.
struct Address {
  std::uint64_t region = 0;  ///< A RegionId, or 0 for the heap.
  std::uint64_t offset = 0;  ///< In the block, the heap or the reply.
  std::uint32_t source = 0;  ///< A block's team rank, or an AccessId.
  std::uint16_t target = 0;  ///< Among the ranks that the receiver serves.
  /// With several rails: the microseconds from its stamp until the kernel got it.
  std::uint16_t held = 0;
};

/// A time of up to two seconds, in two bytes.
class ShortTime {
 public:
  ShortTime() = default;
  explicit ShortTime(Duration time)
      : units_(static_cast<std::uint16_t>(std::clamp<std::int64_t>(time / kUnit, 0, UINT16_MAX))) {}

  Duration get() const { return units_ * kUnit; }
  bool is_exact() const { return units_ != UINT16_MAX; }
  bool operator==(const ShortTime&) const = default;

 private:
  static constexpr Duration kUnit = std::chrono::microseconds(32);

  std::uint16_t units_ = 0;
};

/// The source ports that a socket may use on one rail.
inline constexpr int kMaxFlows = 8;

/// The way of a datagram: its card, and the source port by which switches choose among their paths.
struct Route {
  std::uint8_t rail = 0;
  std::uint8_t flow = 0;

  bool operator==(const Route&) const = default;
};

/// The state of a connection at one end. Every datagram carries it, so data acknowledges data.
struct Feedback {
  enum Flag : std::uint16_t {
    kHasEcho = 1,
    kHasGap = 2,       ///< A number above `next` has come. Only an acknowledgment says which.
    kQueued = 4,       ///< This end's datagrams wait too long on their way.
    kFillsLink = 8,    ///< They wait at all, so that more of them would not arrive sooner.
    kWasDropped = 16,  ///< A resend, whose first copy may have found a queue full.
    kMisses = 32,      ///< This end's step has all but a few blocks, and some may be from the peer.
  };

  std::uint64_t next = 0;  ///< The first missing number.
  // In units of credit. The first two are the low bits of totals.
  std::uint32_t demand = 0;
  std::uint32_t granted = 0;
  std::uint32_t limits = 0;   ///< Holds standing() and port_share().
  std::uint32_t echo = 0;     ///< The newest stamp that has come.
  ShortTime waited = {};      ///< How long that lay in the socket,
  ShortTime held = {};        ///< and how long ago it was read.
  ShortTime reordering = {};  ///< The most that a datagram has lately been overtaken by.
  std::uint16_t flags = 0;    ///< The ten highest bits hold the two routes.

  std::uint64_t standing() const { return limits & kMostStandingCredit; }
  /// What the peer may have out, to within a sixteenth, or 0 if there is no limit. See PortRoom.
  std::uint64_t port_share() const {
    const std::uint32_t code = limits >> kShareBit;
    return code == 0 ? 0 : std::uint64_t{16 + code % 16} << (code / 16 + 3);
  }
  void set_limits(std::uint64_t standing, std::uint64_t port_share) {
    limits = static_cast<std::uint32_t>(std::min(standing, kMostStandingCredit));
    if (port_share == 0) return;
    const std::uint64_t eighths = std::clamp<std::uint64_t>(port_share / 8, 17, 31 << 15);
    const int exponent = static_cast<int>(std::bit_width(eighths)) - 5;
    limits |= static_cast<std::uint32_t>(16 * exponent + (eighths >> exponent) % 16) << kShareBit;
  }

  /// That this datagram takes.
  Route route() const { return route_at(kRouteBit); }
  /// That the echoed one took.
  Route echo_route() const { return route_at(kEchoRouteBit); }
  void set_route(Route route) { set_route_at(kRouteBit, route); }
  void set_echo_route(Route route) { set_route_at(kEchoRouteBit, route); }

  bool operator==(const Feedback&) const = default;

 private:
  static constexpr int kShareBit = 24;
  static constexpr std::uint64_t kMostStandingCredit = (1 << kShareBit) - 1;
  static constexpr int kRouteBit = 6;
  static constexpr int kEchoRouteBit = 11;
  static constexpr int kRouteMask = 31;
  static_assert(kMaxRails * kMaxFlows == kRouteMask + 1);

  Route route_at(int bit) const {
    const int index = flags >> bit & kRouteMask;
    return {static_cast<std::uint8_t>(index / kMaxFlows),
            static_cast<std::uint8_t>(index % kMaxFlows)};
  }
  void set_route_at(int bit, Route route) {
    flags = (flags & ~(kRouteMask << bit)) | (route.rail * kMaxFlows + route.flow) << bit;
  }
};

/// The front of every datagram.
struct Header {
  std::uint32_t crc = 0;  ///< CRC32C of the rest, seeded with the receiver and its thread.
  Kind kind = Kind::probe;
  std::uint8_t flags = 0;
  std::uint16_t sender = 0;  ///< A node or, between ranks, a rank.
  JobKey key = {};
  std::uint64_t number = 0;      ///< In its connection. Kinds after `ack` count apart.
  std::uint32_t stamp = 0;       ///< The sender's clock.
  std::uint16_t wall_stamp = 0;  ///< The job's: see QueueMeter.
  std::uint16_t length = 0;      ///< Of the payload. Padding may follow it.
  Address address = {};
  Feedback feedback = {};
};
static_assert(sizeof(Header) == 96 && std::has_unique_object_representations_v<Header>);

inline bool only_pads(const Header& header) {
  return header.kind == Kind::probe && (header.flags & kOnlyPads) != 0;
}

struct Fragment {
  std::uint32_t payload_crc;
  std::uint16_t offset;  ///< In whole grains.
  std::uint16_t total;
};

struct Datagram {
  Header header;
  Bytes payload;
};

/// Its checksum is computed as it leaves, so that the kernel finds the payload in the cache.
struct Outgoing {
  Header header;  ///< As address() leaves it.
  Bytes payload;
  int peer = 0;
  bool may_join_train = true;
  bool is_sealed = false;  ///< An emulated link seals what it damages.
  Route route = {};
  /// It leaves behind the others of its pass, and no sooner than kBriefHold after the first could.
  bool is_held = false;

  std::size_t size() const { return sizeof header + payload.size(); }
  Header sealed_header() const;
  /// That and the payload, in one pass.
  void write_sealed(std::byte* to) const;
};

inline constexpr std::size_t kIpAndUdpHeaders = 28;
/// Beyond those, which are of IPv4.
inline int extra_header_bytes(const JobMap& job) { return job.is_ipv6 ? 20 : 0; }
/// The most that one send may hand the kernel to cut into datagrams.
inline constexpr std::size_t kTrainBytes = 65535 - kIpAndUdpHeaders;
inline constexpr std::size_t kTrainDatagrams = 64;
/// Pieces are cut at multiples of this. With whole cache lines, 8 KiB would take seven datagrams of
/// 1,500 bytes and not six.
inline constexpr std::size_t kGrain = 32;

constexpr std::size_t max_payload(int mtu) {
  return (mtu - kIpAndUdpHeaders - sizeof(Header)) / kGrain * kGrain;
}

/// Pieces as equal as can be, since a train has one segment size, and of whole cache lines if that
/// takes no more of them.
constexpr std::size_t piece_size(std::uint64_t bytes, std::size_t max_payload) {
  if (bytes <= max_payload) return bytes;
  const std::uint64_t even = divide_up(bytes, divide_up(bytes, max_payload));
  return std::min<std::size_t>(round_up(even, kCacheLine), max_payload);
}

/// Microseconds, which wrap after 71 minutes: only differences mean anything.
inline std::uint32_t stamp_of(Time time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / std::chrono::microseconds(1));
}

std::uint32_t crc_of(Bytes bytes);

/// Adds the key, the sender, the length and the checksum's seed, for `thread` of node `to`, or with
/// kRankSocket for rank `to`.
void address(Header& header, Bytes payload, const JobKey& key, int from, int to, int thread);
/// The same with the checksum in place of its seed.
void seal(Header& header, Bytes payload, const JobKey& key, int from, int to, int thread);

/// Empty unless `bytes` is a whole datagram from another node of this job to this thread.
std::optional<Datagram> unseal(Bytes bytes, const JobMap& job, int node, int thread);

}  // namespace landfall
