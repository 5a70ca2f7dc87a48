#pragma once

#include "base/queue.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// Who waits for a put: a work request of one local rank. Nobody waits for a reply.
struct Owner {
  enum class Type : std::uint8_t { nobody, cell };

  std::uint16_t local = 0;
  std::uint16_t index = 0;
  Type type = Type::nobody;
};

/// The transport's unit of work: bytes for one rank. A staged put, a request
/// and a reply are all puts. So is each piece that is cut off one to fill a datagram.
struct Put {
  const std::byte* data = nullptr;  ///< Null for an atomic's reply, whose bytes are in `window`.
  std::uint64_t bytes = 0;
  std::uint64_t offset = 0;
  std::uint64_t window = 0;
  std::uint32_t source = 0;
  std::uint16_t target = 0;
  Kind kind = Kind::put;
  std::uint8_t flags = kEndsPut;
  std::uint16_t piece_bytes = 0;
  Owner owner = {};
  std::uint16_t reply_bytes = 0;  ///< What a request asks for.

  Header header() const {
    return {.kind = kind,
            .flags = flags,
            .target = target,
            .offset = offset,
            .window = window,
            .source = source};
  }
  Bytes payload() const { return data != nullptr ? Bytes(data, bytes) : bytes_of(window); }

  /// Removes and returns the front. Afterwards `bytes` is 0 if that was all.
  Put cut(std::uint64_t most) {
    Put piece = *this;
    if (bytes > most) {
      piece.bytes = most;
      piece.flags &= ~kEndsPut;
      data += most;
      offset += most;
    }
    bytes -= piece.bytes;
    return piece;
  }
};

/// How a request names the cell that its reply is for.
constexpr std::uint32_t reply_address(Owner owner) {
  return static_cast<std::uint32_t>(owner.local) << 16 | owner.index;
}

}  // namespace landfall
