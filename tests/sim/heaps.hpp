#pragma once

#include "base/bytes.hpp"

namespace landfall::sim {

/// Every rank's memory, as the judges see it.
class Heaps {
 public:
  Heaps(std::byte* start, std::uint64_t stride) : start_(start), stride_(stride) {}

  std::byte* of(int rank) const { return start_ + rank * stride_; }
  std::span<std::byte> whole(int rank) const { return {of(rank), stride_}; }
  bool holds(int rank, std::uint64_t offset, Bytes bytes) const {
    return bytes.empty() || std::memcmp(of(rank) + offset, bytes.data(), bytes.size()) == 0;
  }
  std::uint64_t word(int rank, std::uint64_t offset) const {
    Bytes bytes = whole(rank).subspan(offset);
    return take<std::uint64_t>(bytes).value_or(0);
  }

 private:
  std::byte* start_;
  std::uint64_t stride_;
};

}  // namespace landfall::sim
