#pragma once

#include <functional>
#include <utility>

#include "shm/loans.hpp"
#include "shm/row_maps.hpp"

namespace landfall {

class ReaderThread;

/// Who needs some of a rank's blocks.
enum class Borrower : std::uint8_t {
  lanes,
  neighbours,
  many,  ///< Each block is read several times, or by carriers, who read one at a time.
};

/// Some of one side's blocks.
struct Traffic {
  std::uint64_t blocks = 0;
  std::uint64_t bytes = 0;

  void add(std::uint64_t block_bytes) {
    blocks += block_bytes != 0 ? 1 : 0;
    bytes += block_bytes;
  }
  Traffic operator+(const Traffic& more) const {
    return {blocks + more.blocks, bytes + more.bytes};
  }
};

/// The addresses of one side's blocks.
struct BlockAddresses {
  Extent hull;
  /// Leaves out the larger gaps. By rising start. It takes time, and so is called only in need.
  std::function<std::vector<Extent>()> stretches;
};

/// The memory that the ranks of a node can read of each other, as one of them sees it. Offsets
/// count from the start of a rank's memory: its symmetric heap, then its private area.
class NodeMemory {
 public:
  NodeMemory() = default;
  NodeMemory(const NodeMemory&) = delete;
  NodeMemory& operator=(const NodeMemory&) = delete;
  virtual ~NodeMemory() = default;

  /// Part of a live allocation of this rank. The address lasts, but may not be its only one.
  virtual std::byte* at(const Extent& extent) const = 0;
  virtual std::uint64_t allocate_private(std::uint64_t bytes) = 0;
  virtual void free_workspace(std::uint64_t offset) = 0;
  /// Throws if the job has failed, so that long work ends with it.
  virtual void check_job() const {}
  /// Empty for ordinary memory. Throws if the range is here but in no single live allocation.
  virtual std::optional<std::uint64_t> locate(Bytes range, const char* argument) const = 0;
  /// Whether what seems ordinary memory may be the heap, which the program has mapped again.
  virtual bool may_be_second_address(Bytes /*range*/) const { return false; }
  /// Whether other ranks' one-sided calls may reach any of what seems ordinary memory.
  virtual bool may_be_reached(Bytes range) const { return may_be_second_address(range); }
  /// Whether a store to the `written` addresses may show at another of the `read` ones.
  virtual bool may_alias(const BlockAddresses& /*read*/, const BlockAddresses& /*written*/) const {
    return false;
  }

  /// What a step may take for copies that its meaning does not demand.
  virtual std::uint64_t room_for_copies() const { return UINT64_MAX; }
  /// Whether a copy of so many bytes would have left the cache before anybody reads it.
  virtual bool is_bulk(std::uint64_t /*bytes*/) const { return false; }
  /// Whether the kernel's copies of plain memory beat a copy in private memory.
  virtual bool is_faster_in_place(Borrower /*borrower*/, const Traffic& /*traffic*/) const {
    return false;
  }
  /// Whether the kernel has refused others this rank's ordinary memory.
  virtual bool is_out_of_reach() const { return false; }
  /// Whether the kernel can make that `use` of these `addresses` for another process.
  virtual bool is_plain(const Extent& /*addresses*/, Use /*use*/) const { return false; }
  virtual bool is_mapped(const Extent& /*addresses*/) const { return true; }
  /// Call it before lending memory. False if nobody would serve the loans().
  virtual bool prepare_to_lend() { return false; }
  /// Null if this rank may read its neighbours itself, since no such read can block.
  virtual ReaderThread* reader_thread() { return nullptr; }
  /// Null if only this rank may copy blocks with gaps.
  virtual RowMaps* row_maps() const { return nullptr; }
  /// The same for shorter rows than this.
  virtual std::uint64_t least_mapped_row() const { return 0; }
  Loans& loans() { return loans_; }
  /// The start of so many kOwnersAddresses, which are never given out again.
  std::uint64_t take_owners_addresses(std::uint64_t bytes) {
    return next_address_.fetch_add(bytes);
  }
  /// Takes the page faults there in the calling thread, and changes no byte.
  virtual void fault_in(const Extent& /*addresses*/, Use /*use*/) const {}

  /// Part of a local rank's memory, or nothing if it has no such part. It stays readable.
  virtual Bytes view(int local, const Extent& extent) const = 0;

 private:
  Loans loans_;
  std::atomic<std::uint64_t> next_address_ = kOwnersAddresses;
};

/// Private memory that the library itself needs for a while.
class Workspace {
 public:
  Workspace() = default;
  /// Takes nothing for 0 bytes.
  Workspace(NodeMemory& memory, std::uint64_t bytes)
      : memory_(bytes == 0 ? nullptr : &memory),
        offset_(bytes == 0 ? 0 : memory.allocate_private(bytes)),
        data_(bytes == 0 ? nullptr : memory.at({offset_, bytes})) {}
  Workspace(Workspace&& other) noexcept
      : memory_(std::exchange(other.memory_, nullptr)),
        offset_(other.offset_),
        data_(other.data_) {}
  Workspace& operator=(Workspace other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(offset_, other.offset_);
    std::swap(data_, other.data_);
    return *this;
  }
  ~Workspace() {
    if (memory_ != nullptr) memory_->free_workspace(offset_);
  }

  explicit operator bool() const { return memory_ != nullptr; }
  std::uint64_t offset() const { return offset_; }
  /// Never gives it back, since neighbours may read it after this rank has gone. Returns offset().
  std::uint64_t keep() {
    memory_ = nullptr;
    return offset_;
  }
  std::byte* data() const { return data_; }

 private:
  NodeMemory* memory_ = nullptr;
  std::uint64_t offset_ = 0;
  std::byte* data_ = nullptr;
};

}  // namespace landfall
