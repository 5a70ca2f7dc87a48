#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/extent.hpp"
#include "collective/stamina.hpp"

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
  /// Every stretch without gaps, in the order of the copy.
  std::vector<Extent> pieces(const Stamina& stamina) const;

  // Each copies about `most` bytes from `done` on, and returns how far the copy is done then.
  std::uint64_t pack(const std::byte* buffer, std::byte* packed, std::uint64_t done = 0,
                     std::uint64_t most = UINT64_MAX) const;
  std::uint64_t unpack(const std::byte* packed, std::byte* buffer, std::uint64_t done = 0,
                       std::uint64_t most = UINT64_MAX) const;

 private:
  template <class Visit>
  std::uint64_t for_each_row(std::uint64_t done, std::uint64_t most, Visit visit) const;

  std::uint64_t unit_;
  std::vector<Section> parts_;
  std::vector<std::uint64_t> ends_;  ///< Of each part in the copy, in elements.
};

}  // namespace landfall
