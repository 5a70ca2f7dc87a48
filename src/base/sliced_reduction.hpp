#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.hpp"
#include "landfall/exchange.hpp"

namespace landfall {

/// The exchanges of a reduction in which each member combines one slice of everybody's values. It
/// holds that slice of each member as a row, in team order. They refer to this object.
class SlicedReduction {
 public:
  /// If slices would be smaller than `least_bytes`, only some members get one, spread over the team
  /// and so over its nodes. `array` has the extents and strides of the values, if any. The `count`
  /// values begin at element `first`.
  SlicedReduction(std::uint64_t count, std::size_t element_bytes, std::size_t least_bytes,
                  int member, int members, const Layout& array = {}, std::uint64_t first = 0)
      : element_bytes_(element_bytes), array_(array), slices_(members), starts_(members) {
    const std::uint64_t slice = std::max(divide_up(count, members), least_bytes / element_bytes);
    for (std::uint64_t i = 0; i * slice < count; ++i) {
      const std::uint64_t owner = i * members / divide_up(count, slice);
      slices_[owner] = std::min(slice, count - i * slice);
      starts_[owner] = first + i * slice;
    }
    rows_.assign(members, slices_[member]);
  }

  std::size_t row_bytes() const { return rows_.front() * element_bytes_; }

  Exchange collect(Bytes values, std::span<std::byte> rows, Tag tag = {}) const {
    return {Pattern::alltoallv, values, rows, 0, slices(), {rows_}, element_bytes_, tag};
  }
  /// Sends the one `row` to all members.
  Exchange share(Bytes row, std::span<std::byte> values) const {
    return {Pattern::allgatherv, row, values, 0, {}, slices(), element_bytes_};
  }
  /// Sends each member a row of its own, as in a scan.
  Exchange deal(Bytes rows, std::span<std::byte> values) const {
    return {Pattern::alltoallv, rows, values, 0, {rows_}, slices(), element_bytes_};
  }

 private:
  Layout slices() const { return {slices_, starts_, array_.extents, array_.byte_strides}; }

  std::size_t element_bytes_;
  Layout array_;
  std::vector<std::uint64_t> slices_;  ///< The elements that each member combines.
  std::vector<std::uint64_t> starts_;  ///< The first of those.
  std::vector<std::uint64_t> rows_;    ///< The elements of each row here.
};

}  // namespace landfall
