#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/extent.hpp"
#include "collective/box.hpp"
#include "shm/row_maps.hpp"

namespace landfall {

/// Elements [first, first + count) of an array whose last dimension runs fastest. Offsets and
/// strides are in bytes, and count from the start of the caller's buffer.
struct Section {
  struct Dimension {
    std::uint64_t extent = 0;
    std::int64_t stride = 0;
  };

  std::uint64_t origin = 0;  ///< Of the array's first element.
  std::vector<Dimension> dimensions;
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

/// The stretches of so many `bytes` at `offset` and at every multiple of `period` from there.
struct Comb {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  std::uint64_t period = 0;

  /// Whether each one's teeth fit between the other's, as two fields of an array of structs do.
  bool passes(const Comb& other) const;
};

/// The order in which scattered elements of a buffer follow each other in a packed copy.
class Packing {
 public:
  explicit Packing(std::uint64_t element_bytes = 1) : unit_(element_bytes) {}

  /// Appends a section. Gives its place in the buffer, if it has no gaps there.
  std::optional<Extent> add(Section section);
  void add(const Extent& bytes);

  bool empty() const { return parts_.empty(); }
  /// Of the packed copy.
  std::uint64_t bytes() const { return empty() ? 0 : ends_.back() * unit_; }
  /// A stretch of the buffer that holds every element.
  Extent hull() const;
  /// One that holds every element. It must not be empty().
  Comb comb() const;
  /// Its elements in a buffer at that `address`, as a few boxes for each section.
  std::vector<Box> boxes(std::uint64_t address) const;

  /// Each section as rows of a buffer at that `address`. Empty if one has too many dimensions.
  std::vector<Rows> rows(std::uint64_t address) const;
  /// About how many stretches without gaps it has.
  std::uint64_t row_count() const;

  // Each copies the bytes that a packed copy has from `offset` on, past the cache if it `is_bulk`.
  void pack(const std::byte* buffer, std::uint64_t offset, std::span<std::byte> packed,
            bool is_bulk = false) const;
  void unpack(Bytes packed, std::uint64_t offset, std::byte* buffer, bool is_bulk = false) const;

 private:
  bool ends_in_rows(const Section& part) const;
  template <class Visit>
  void for_each_row(std::uint64_t at, std::uint64_t stop, Visit visit) const;
  template <class Visit>
  void for_each_row_of(const Extent& packed, Visit visit) const;

  std::uint64_t unit_;
  std::vector<Section> parts_;
  std::vector<std::uint64_t> ends_;  ///< Of each part in the copy, in elements.
};

}  // namespace landfall
