#pragma once

#include "base/bytes.hpp"
#include "base/queue.hpp"
#include "base/remote_access.hpp"

namespace landfall {

/// Names an access until it completes. Both numbers index tables, so they should be small.
struct AccessId {
  std::uint16_t sender = 0;
  std::uint16_t index = 0;
};

/// A write, a read or an atomic on a region of some node.
struct Access {
  AccessId id;
  Opcode opcode = Opcode::write;
  Order order = Order::any;
  bool is_bulk = false;  ///< Part of more than the target's cache would keep.
  std::uint16_t node = 0;
  std::uint16_t region = 0;
  std::uint64_t offset = 0;
  /// What is written, where a read goes, or 8 bytes for an atomic's old value. It is not empty, and
  /// belongs to the transport until the access completes.
  std::span<std::byte> local;
  Operands operands;
};

/// The memory of this node that other ranks may reach: one region for each local rank.
/// A transport calls the rest only for what contains() accepts.
class Regions {
 public:
  Regions() = default;
  Regions(const Regions&) = delete;
  Regions& operator=(const Regions&) = delete;
  virtual ~Regions() = default;

  /// The answer does not change with time.
  virtual bool contains(int region, std::uint64_t offset, std::uint64_t bytes) const = 0;
  virtual void write(int region, std::uint64_t offset, Bytes bytes, bool is_bulk) = 0;
  virtual Bytes read(int region, std::uint64_t offset, std::uint64_t bytes) const = 0;
  /// Returns the old value.
  virtual std::uint64_t atomic(int region, std::uint64_t offset, const Operands& operands) = 0;
};

/// Carries accesses to regions, each exactly once.
///
/// The accesses of one sender to one region are a stream. Order holds within a stream, and streams
/// take turns, so that none waits for the end of another's large access.
class RmaTransport {
 public:
  RmaTransport() = default;
  RmaTransport(const RmaTransport&) = delete;
  RmaTransport& operator=(const RmaTransport&) = delete;
  virtual ~RmaTransport() = default;

  virtual void post(const Access& access) = 0;
  /// The accesses that have taken effect, with any result in `local`. The caller pops them.
  virtual Queue<AccessId>& completions() = 0;
};

}  // namespace landfall
