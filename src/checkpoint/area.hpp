#pragma once

#include <span>

#include "runtime/memory.hpp"

namespace landfall {

/// Private memory for pieces of a checkpoint, which collectives send and receive in place.
///
/// It is not freed on destruction: the launcher may still need what it holds.
class Area {
 public:
  explicit Area(Memory& memory) : memory_(&memory) {}

  /// Loses the contents. Throws Error(Code::out_of_memory), and is then empty.
  void resize(std::uint64_t bytes);
  void free();

  std::span<std::byte> bytes() const;
  const Fd& file() const;
  std::uint64_t offset_in_file() const;

 private:
  Memory* memory_;
  std::uint64_t offset_ = 0;
  std::uint64_t size_ = 0;
  std::uint64_t capacity_ = 0;
};

}  // namespace landfall
