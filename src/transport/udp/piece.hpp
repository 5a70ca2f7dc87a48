#pragma once

#include <vector>

#include "transport/transport.hpp"
#include "transport/udp/tuning.hpp"

namespace landfall {

class BlockQueue;

/// The flags that only the last piece of a run carries.
inline constexpr std::uint8_t kFlagsOfLast = kEndsPut | kAckNow;

/// What one numbered datagram carries. With a `count` it is a **run**: consecutive pieces of one
/// block, which leave in one train and share one record until their fates differ.
struct Piece {
  Kind kind = Kind::put;
  std::uint8_t flags = kEndsPut;
  Address address = {};
  Bytes data = {};                    ///< In the memory of a rank.
  std::vector<std::byte> owned = {};  ///< The payload, if there is no `data`.
  std::uint32_t reply_bytes = 0;      ///< What its sender must make room for.
  LinkNeed need = LinkNeed::always;
  std::uint8_t count = 1;         ///< Of the pieces in a run.
  std::uint16_t cut = 0;          ///< The size of all but the last of those.
  BlockQueue* queue = nullptr;    ///< That a block came from.
  BlockReader* reader = nullptr;  ///< If there is one, only it may read `data`.

  Bytes payload() const { return data.empty() ? owned : data; }
  /// The payload of its largest datagram.
  std::size_t largest() const { return count == 1 ? payload().size() : cut; }
  /// Keeps the first `kept` pieces of a longer run, and returns the rest.
  Piece split(std::size_t kept) {
    Piece rest = *this;
    rest.count -= kept;
    rest.address.offset += kept * cut;
    rest.data = data.subspan(kept * cut);
    count = static_cast<std::uint8_t>(kept);
    flags &= ~kFlagsOfLast;
    data = data.first(kept * cut);
    return rest;
  }
  /// Copies the payload. A change to the original would fail the checksum, and keep the fragments
  /// of several resends from adding up. A reader's blocks are copied for each send anyway.
  void freeze() {
    if (reader != nullptr) return;
    if (!data.empty()) owned.assign(data.begin(), data.end());
    data = {};
  }
  AccessId access() const { return std::bit_cast<AccessId>(address.source); }
};

constexpr bool is_one_sided(Kind kind, const Address& address) {
  return kind <= Kind::reply && address.region == 0;
}

/// In units of credit. Replies are free, so that they never wait: their asker has made room.
constexpr std::uint64_t cost_of(Kind kind, std::uint8_t flags, const Address& address,
                                std::uint64_t bytes) {
  if (kind == Kind::cancel) return address.offset;
  return kind >= Kind::reply ? 0 : bytes + ((flags & kEndsPut) != 0 ? kCostPerPut : 0);
}
inline std::uint64_t cost_of(const Piece& piece) {
  return cost_of(piece.kind, piece.flags, piece.address, piece.payload().size());
}
inline std::uint64_t cost_of(const Datagram& datagram) {
  const Header& header = datagram.header;
  return cost_of(header.kind, header.flags, header.address, datagram.payload.size());
}

inline std::vector<std::byte> copy_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

/// A datagram that must outlast its socket's buffer.
struct KeptDatagram {
  explicit KeptDatagram(const Datagram& datagram)
      : header(datagram.header), payload(copy_of(datagram.payload)) {}

  Datagram view() const { return {header, payload}; }

  Header header;
  std::vector<std::byte> payload;
};

}  // namespace landfall
