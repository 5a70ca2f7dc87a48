#pragma once

#include "transport/rma_transport.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// What one datagram of a flow carries: part of a write, a request, or part of a reply.
struct Piece {
  Kind kind = Kind::put;
  std::uint8_t flags = kEndsPut;
  std::uint16_t region = 0;
  AccessId id = {};  ///< At the node that posted the access.
  std::uint64_t offset = 0;
  Bytes data = {};  ///< Empty if `operands` is the payload, or holds it.
  /// A get asks for `bytes`, and `operand` is the offset that its reply starts at.
  /// The reply to an atomic is `operand`.
  Operands operands = {};

  Header header() const {
    return {.kind = kind,
            .flags = flags,
            .target = region,
            .offset = offset,
            .source = std::bit_cast<std::uint32_t>(id)};
  }
  Bytes payload() const {
    if (!data.empty()) return data;
    return kind == Kind::reply ? bytes_of(operands.operand) : bytes_of(operands);
  }
  /// What its sender must make room for.
  std::uint64_t reply_bytes() const {
    if (kind == Kind::get) return operands.bytes;
    return kind == Kind::atomic && operands.fetches != 0 ? sizeof(std::uint64_t) : 0;
  }
};

}  // namespace landfall
