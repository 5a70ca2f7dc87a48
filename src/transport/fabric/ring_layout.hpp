#pragma once

#include <algorithm>
#include <bit>

#include "base/hash.hpp"
#include "transport/udp/wire.hpp"

// A lane has a ring for each peer to write to, and a mirror of its own ring at each peer to write
// from. One write is a frame: a FrameHead, and then whole datagrams. Frames take whole cells, and
// the reader returns the cells a quarter of the ring at a time.

namespace landfall {

inline constexpr std::uint64_t kRingCells = 512;
inline constexpr std::uint64_t kQuarterCells = kRingCells / 4;

/// What the card tells the target of a write. A ring's accounts rest on labels alone, because a
/// late copy of an old write can spoil any bytes in the ring.
class Label {
 public:
  static constexpr std::uint64_t kMostCells = 254;
  static constexpr std::uint64_t kMostQuarters = 3;

  explicit Label(std::uint32_t bits) : bits_(bits) {}

  /// `position` counts cells since the job began. The frame returns `quarters` more to its target.
  static Label of_frame(int sender, std::uint64_t position, std::uint64_t cells,
                        std::uint64_t quarters) {
    return {sender, cells, position << kQuarterBits | quarters};
  }
  /// A return that no frame could carry. It takes no cells, so it also passes a full ring. `total`
  /// counts the quarters of all such returns.
  static Label of_return(int sender, std::uint64_t total) { return {sender, 0, total}; }
  /// The first write on a new connection. If it `asks`, its target is to make one too.
  static Label of_greeting(int sender, bool asks) { return {sender, kGreeting, asks ? 1U : 0U}; }

  std::uint32_t bits() const { return bits_; }
  int sender() const { return static_cast<int>(bits_ % kMaxNodes); }
  bool is_greeting() const { return (bits_ >> kCellsAt & kGreeting) == kGreeting; }
  bool asks() const { return rest() != 0; }
  /// 0 for a return or a greeting.
  std::uint64_t cells() const { return is_greeting() ? 0 : bits_ >> kCellsAt & kGreeting; }
  std::uint64_t quarters() const { return rest() & kMostQuarters; }
  // A label has only the low bits of its counts, so an old one gives a large result.
  std::uint64_t position_beyond(std::uint64_t known) const {
    return ((rest() >> kQuarterBits) - known) % (kRestValues >> kQuarterBits);
  }
  std::uint64_t total_beyond(std::uint64_t known) const { return (rest() - known) % kRestValues; }

 private:
  static constexpr std::uint64_t kGreeting = 255;  ///< In place of the cells.
  static constexpr int kCellsAt = 10;
  static constexpr int kRestAt = 18;
  static constexpr int kQuarterBits = 2;
  static constexpr std::uint64_t kRestValues = 1 << (32 - kRestAt);
  static_assert(kMaxNodes == 1 << kCellsAt);

  Label(int sender, std::uint64_t cells, std::uint64_t rest)
      : bits_(static_cast<std::uint32_t>(rest << kRestAt | cells << kCellsAt | sender)) {}

  std::uint64_t rest() const { return bits_ >> kRestAt; }

  std::uint32_t bits_;
};

struct FrameHead {
  /// A label from an abandoned connection may be so old that its position has wrapped. Its frame
  /// then has another seal than the reader expects.
  static std::uint32_t seal_of(Label label, std::uint64_t position) {
    return static_cast<std::uint32_t>(hash_of(label.bits(), position)) | 1;
  }

  std::uint32_t bytes = 0;  ///< Of the whole frame.
  std::uint32_t seal = 0;
};

/// Where the rings lie in a card's memory. All lanes of a job have the same layout.
class RingLayout {
 public:
  /// A ring holds at least four datagrams, so a small one lowers `most_mtu`.
  RingLayout(int nodes, std::uint64_t ring_bytes, int most_mtu = kMostMtu)
      : peers_(nodes - 1),
        ring_bytes_(std::clamp(std::bit_floor(ring_bytes), kSmallestRing, kLargestRing)),
        mtu_(std::min(most_mtu, static_cast<int>(ring_bytes_ / 4))) {}

  /// A node's rings hold one socket buffer for each of its ranks or lanes.
  explicit RingLayout(const JobMap& job)
      : RingLayout(job.nodes, job.socket_bytes * std::max(job.ranks / job.nodes / job.lanes, 1) /
                                  std::max(job.nodes - 1, 1)) {}

  int nodes() const { return static_cast<int>(peers_) + 1; }
  int mtu() const { return mtu_; }
  std::size_t cell_bytes() const { return ring_bytes_ / kRingCells; }
  /// Of a frame that begins at `position`, in its ring.
  std::size_t offset_of(std::uint64_t position) const {
    return position % kRingCells * cell_bytes();
  }
  /// The largest frame of so many `cells` there. A frame never wraps: a margin behind the ring has
  /// room for one datagram, and the cells that it stands for stay empty.
  std::size_t room_at(std::uint64_t position, std::uint64_t cells) const {
    return std::min({std::min(cells, Label::kMostCells) * cell_bytes(),
                     ring_end() - offset_of(position), kLargestFrame});
  }

  /// In the memory of `owner`.
  std::size_t ring(int owner, int writer) const {
    return kFirstRing + (writer - (writer > owner ? 1 : 0)) * stride();
  }
  std::size_t mirror(int owner, int reader) const {
    return ring(owner, reader) + peers_ * stride();
  }
  std::size_t memory_bytes() const { return kFirstRing + 2 * peers_ * stride(); }

  /// From a ring or mirror to the word in which a return carries the whole of its total.
  std::size_t total_offset() const { return ring_end(); }

  /// Of a return. Not every card can write no bytes, so a greeting writes as many, at offset 0.
  static constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  static constexpr std::size_t kLargestFrame = 128 << 10;

 private:
  static constexpr std::size_t kFirstRing = kCacheLine;
  static constexpr std::uint64_t kSmallestRing = 16 << 10;
  static constexpr std::uint64_t kLargestRing = 1 << 20;
  /// As on loopback, which the protocol's credit was tuned for: seven datagrams make a train.
  static constexpr int kMostMtu = 9372;

  std::size_t ring_end() const { return ring_bytes_ + round_up(mtu_, kCacheLine); }
  std::size_t stride() const { return ring_end() + kCacheLine; }

  std::size_t peers_;
  std::size_t ring_bytes_;
  int mtu_;
};

}  // namespace landfall
