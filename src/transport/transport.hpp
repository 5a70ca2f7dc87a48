#pragma once

#include <functional>

#include "base/bytes.hpp"
#include "base/queue.hpp"
#include "base/remote_access.hpp"

namespace landfall {

/// Names an access until it completes. Both numbers index tables, so they should be small.
struct AccessId {
  std::uint16_t sender = 0;
  std::uint16_t index = 0;
};

/// A write, a read or an atomic on the symmetric heap of some rank.
struct Access {
  AccessId id;
  Opcode opcode = Opcode::write;
  Order order = Order::any;
  bool is_bulk = false;  ///< Part of more than the target's cache would keep.
  std::uint16_t node = 0;
  std::uint16_t target = 0;  ///< A local rank there.
  std::uint64_t offset = 0;
  /// What is written, where a read goes, or 8 bytes for an atomic's old value. It is not empty, and
  /// belongs to the transport until the access completes.
  std::span<std::byte> local;
  Operands operands;
};

/// The symmetric heaps of this node's ranks, which are open for the whole job.
/// A transport calls the rest only for what contains() accepts.
class LocalHeaps {
 public:
  LocalHeaps() = default;
  LocalHeaps(const LocalHeaps&) = delete;
  LocalHeaps& operator=(const LocalHeaps&) = delete;
  virtual ~LocalHeaps() = default;

  /// The answer does not change with time.
  virtual bool contains(int target, std::uint64_t offset, std::uint64_t bytes) const = 0;
  virtual void write(int target, std::uint64_t offset, Bytes bytes, bool is_bulk) = 0;
  virtual Bytes view(int target, std::uint64_t offset, std::uint64_t bytes) const = 0;
  /// Returns the old value.
  virtual std::uint64_t atomic(int target, std::uint64_t offset, const Operands& operands) = 0;

  /// Gets bytes that begin with what was read, or with 8 for an atomic's old value.
  using Answer = std::function<void(Bytes)>;
  /// In place of those three, where is_errand(). A target's errands take effect in this order.
  virtual void ask(int target, const Errand& errand, Bytes written, Answer answer) = 0;
};

/// Carries accesses to heaps, each exactly once.
///
/// The accesses of one sender to one target are a stream. Order holds within a stream, and streams
/// take turns, so that none waits for the end of another's large access.
class HeapTransport {
 public:
  HeapTransport() = default;
  HeapTransport(const HeapTransport&) = delete;
  HeapTransport& operator=(const HeapTransport&) = delete;
  virtual ~HeapTransport() = default;

  virtual void post(const Access& access) = 0;
  /// The accesses that have taken effect, with any result in `local`. The caller pops them.
  virtual Queue<AccessId>& completions() = 0;
};

/// Names one step's receive areas alike on all members. Never 0, which stands for the heaps.
using RegionId = std::uint64_t;

/// One rank's receive area, while other ranks may write to it.
class Region {
 public:
  Region() = default;
  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;
  virtual ~Region() = default;

  /// Part of the block from `source`. No part comes twice. False if it does not fit.
  virtual bool write(std::uint32_t source, std::uint64_t offset, Bytes bytes) = 0;
  /// Whether a call here waits for its step. A step without a vote returns before its own blocks
  /// are known to have landed.
  virtual bool is_awaited() const { return true; }
};

/// Memory that blocks are sent from, but that only a call can read, such as another process's.
class BlockReader {
 public:
  BlockReader() = default;
  BlockReader(const BlockReader&) = delete;
  BlockReader& operator=(const BlockReader&) = delete;
  virtual ~BlockReader() = default;

  /// Copies `parts` of its blocks, one after another, to `into`. If it returns false, it has seen
  /// to the job's end, and nothing of `into` may be sent.
  virtual bool read(std::span<const Bytes> parts, std::byte* into) = 0;
};

/// A put to a region.
struct Block {
  std::uint16_t peer = 0;
  std::uint16_t target = 0;       ///< Among the ranks that the peer serves.
  std::uint32_t source = 0;       ///< What the Region knows the block by.
  Bytes bytes;                    ///< Not empty. It is read until the step's first close().
  BlockReader* reader = nullptr;  ///< If there is one, only it may read `bytes`.
  std::uint64_t offset = 0;       ///< Of `bytes` in the block, if that is written in parts.
};

/// How a step has ended. A commit shows that all its blocks have landed, everywhere.
enum class Closing : std::uint8_t { commit, cancel };

/// What a source can tell of the blocks that it has written to a region.
struct BlocksOut {
  bool unsent = false;
  bool on_their_way = false;  ///< Not known to have arrived, though they need wait for no open().
};

/// When the link that a message takes must be alive.
enum class LinkNeed : std::uint8_t { always, at_standstill };

/// How a node or a rank reaches its **peers**, which are its like on other nodes. Nothing here
/// waits, and only accesses have an order.
class Transport : public HeapTransport {
 public:
  /// Blocks for `target` land from now on. `targets` ranks here will open `id` in all.
  virtual void open(RegionId id, int target, int targets, Region& region) = 0;
  /// The block lands once its target has opened `id`, as its source must have. Only the target
  /// learns when. Peers are served about in the order of their first blocks.
  virtual void write(RegionId id, const Block& block) = 0;
  /// Nothing more lands for `target`, and no block of `id` is read again.
  virtual void close(RegionId id, int target, Closing closing) = 0;
  /// For a region that is open here.
  virtual BlocksOut blocks_out(RegionId id) const = 0;

  /// A small message, delivered exactly once.
  virtual void send(int peer, Bytes message, LinkNeed need) = 0;
};

}  // namespace landfall
