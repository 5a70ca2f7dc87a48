#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace landfall::mpi {

/// Data that lies in equal runs at regular distances, as that of vectors and subarrays does. Any
/// piece of it can be packed, whereas MPI packs only whole elements.
class Grid {
 public:
  /// One run, which starts that far from the data's address.
  Grid(std::int64_t first_byte, std::int64_t bytes) : first_byte_(first_byte), run_(bytes) {}

  void shift(std::int64_t bytes) { first_byte_ += bytes; }
  /// Makes it `count` copies of itself, `stride` bytes apart.
  void repeat(std::int64_t count, std::int64_t stride);

  // `piece` holds the packed bytes from `start` on.
  void pack(std::uintptr_t address, std::uint64_t start, std::span<std::byte> piece) const;
  void unpack(std::span<const std::byte> piece, std::uintptr_t address, std::uint64_t start) const;

 private:
  struct Dimension {
    std::int64_t count;
    std::int64_t stride;
  };

  template <class Byte, class Copy>
  void walk(std::uintptr_t address, std::int64_t start, std::span<Byte> piece, Copy copy) const;

  std::int64_t first_byte_;
  std::int64_t run_;
  std::vector<Dimension> dimensions_;  ///< The fastest first.
};

}  // namespace landfall::mpi
