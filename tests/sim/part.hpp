#pragma once

#include "script.hpp"

namespace landfall::sim {

/// A block that is not empty, or a row of a strided one, and where it lies in the memory of the
/// rank that holds it.
struct Block {
  int peer = 0;  ///< The member at the other end.
  std::uint64_t offset = 0;
  Bytes contents;
};

/// A buffer as a member passes it to a call.
struct Buffer {
  Extent extent;
  std::vector<Block> blocks;
  std::vector<std::uint64_t> counts;
  std::vector<std::uint64_t> offsets;  ///< Empty if the blocks follow each other.
  std::vector<std::uint64_t> extents;
  std::vector<std::int64_t> byte_strides;

  Layout layout() const { return {counts, offsets, extents, byte_strides}; }
};

/// One member's part in a call, worked out from what the patterns mean, without the library.
struct Part {
  Arguments arguments;
  Buffer send;
  Buffer receive;
  std::vector<std::byte> values;  ///< Its share of a reduction.
};

Part part_of(const Script& script, int call, int member);

}  // namespace landfall::sim
