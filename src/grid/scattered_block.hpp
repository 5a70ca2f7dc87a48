#pragma once

#include <functional>

#include "collective/footprint.hpp"

namespace landfall {

/// A block whose bytes lie in sections of several arrays.
class ScatteredBlock {
 public:
  using Arrays = std::span<const std::span<std::byte>>;

  /// Appends a section of the array that has this place in the list.
  void add(std::size_t array, Section section, std::uint64_t element_bytes);

  std::uint64_t bytes() const { return parts_.empty() ? 0 : parts_.back().end; }
  /// `packed` has room for bytes(). Long rows go past the cache if the copy `is_bulk`.
  void pack(Arrays arrays, std::byte* packed, bool is_bulk) const;
  /// Takes the block's bytes from `offset` on, and ignores any beyond its end.
  void unpack(Bytes packed, std::uint64_t offset, Arrays arrays) const;
  /// Whether `test` holds for the addresses of any of its sections.
  bool any_section(Arrays arrays, const std::function<bool(const Footprint&)>& test) const;

 private:
  struct Part {
    std::size_t array;
    Side side;          ///< Only its packing is used.
    std::uint64_t end;  ///< In the block.
  };

  std::vector<Part> parts_;
};

}  // namespace landfall
