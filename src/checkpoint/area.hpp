#pragma once

#include <span>

#include "bootstrap/launcher_checkpoints.hpp"
#include "runtime/memory.hpp"

namespace landfall {

/// Private memory for pieces of a checkpoint, which collectives send and receive in place.
///
/// It is not freed on destruction: the launcher may still need what it holds.
class Area {
 public:
  explicit Area(Memory& memory) : memory_(&memory) {}

  /// Loses the contents. Throws Error(Code::out_of_memory), and is then empty.
  void resize(std::uint64_t bytes) {
    if (bytes > capacity_) {
      free();
      offset_ = memory_->allocate_private(bytes);
      capacity_ = bytes;
    }
    size_ = bytes;
  }

  /// Frees it if it is much larger than `bytes`, as when state has moved to another rank.
  void shed(std::uint64_t bytes) {
    if (bytes < capacity_ - capacity_ / 8) free();
  }

  void free() {
    if (capacity_ != 0) memory_->release(offset_);
    size_ = capacity_ = 0;
  }

  std::span<std::byte> bytes() const {
    if (size_ == 0) return {};
    return {memory_->at({offset_, capacity_}), size_};
  }

  /// The rank's own memory file lasts as long as its checkpoints do, so the result does not own it.
  HeldPiece place(CheckpointPiece piece, std::uint64_t offset = 0) const {
    piece.offset = kMemoryStart + offset_ + offset;
    return {piece, {std::shared_ptr<void>(), &memory_->file()}};
  }

 private:
  Memory* memory_;
  std::uint64_t offset_ = 0;
  std::uint64_t size_ = 0;
  std::uint64_t capacity_ = 0;
};

}  // namespace landfall
