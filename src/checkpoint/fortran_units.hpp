#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/extent.hpp"

namespace landfall {

/// The program or shared library that holds a copy of libgfortran.
struct FortranImage {
  Extent addresses;
  std::vector<Extent> variables;  ///< Those that start as zero.
};

/// A unit that was last written to. No other holds output, since a READ flushes first.
struct WrittenUnit {
  std::int32_t number = 0;
  /// Random, and so tells it from a later unit with that number.
  std::uint32_t priority = 0;
  bool has_buffer = false;
  /// Stream access keeps output back even under GFORTRAN_UNBUFFERED_ALL.
  bool is_stream = false;
  /// Some of its output may not have reached that buffer yet.
  bool may_hold_more = false;
  /// Nonsense in the oldest versions of libgfortran.so.5.
  int descriptor = -1;
  std::uint64_t device = 0, inode = 0;
};

/// Reads libgfortran's tree of units, without waiting for any unit. Gives nothing if it finds no
/// open unit at all. `await_changes` returns once no thread is halfway through changing the tree.
std::optional<std::vector<WrittenUnit>> written_units(const FortranImage& image,
                                                      const std::function<void()>& await_changes);

}  // namespace landfall
