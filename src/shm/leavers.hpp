#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "base/hash.hpp"
#include "shm/job_map.hpp"

namespace landfall {

/// The ranks that are known to be leaving the job, and a Bloom filter of their farewells to plans
/// that were undecided by then. Bits are only ever set, so heartbeats spread them in any order.
class Leavers {
 public:
  using Part = std::uint16_t;

  void add_rank(int rank) { set(kFilterBits + rank); }
  bool has_rank(int rank) const { return test(kFilterBits + rank); }
  void add_farewell(int rank, std::uint64_t context) {
    for (const std::size_t bit : bits_of(rank, context)) set(bit);
  }
  bool may_have_farewell(int rank, std::uint64_t context) const {
    return std::ranges::all_of(bits_of(rank, context), [&](std::size_t bit) { return test(bit); });
  }

  /// All that a job of `ranks` uses.
  auto parts(int ranks) { return std::span(parts_).first(count(ranks)); }
  bool is_empty(int ranks) const {
    return std::all_of(parts_.begin(), parts_.begin() + count(ranks),
                       [](const auto& part) { return part.load() == 0; });
  }

 private:
  static constexpr int kPartBits = 16;
  static constexpr int kFilterBits = 512;

  static int count(int ranks) { return (kFilterBits + ranks + kPartBits - 1) / kPartBits; }
  static std::array<std::size_t, 4> bits_of(int rank, std::uint64_t context) {
    const auto bit = [&](int index) { return hash_of(context, rank, index) % kFilterBits; };
    return {bit(0), bit(1), bit(2), bit(3)};
  }
  void set(std::size_t bit) { parts_[bit / kPartBits] |= static_cast<Part>(1 << bit % kPartBits); }
  bool test(std::size_t bit) const {
    return (parts_[bit / kPartBits].load() >> bit % kPartBits & 1) != 0;
  }

  std::array<std::atomic<Part>, (kFilterBits + kMaxRanks) / kPartBits> parts_;
};

}  // namespace landfall
