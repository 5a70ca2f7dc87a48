#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "bench/options.hpp"

namespace landfall::bench {

/// The root of every rooted operation, in its team.
inline constexpr int kRoot = 0;

/// The blocks in one buffer, which follow each other.
struct Side {
  std::vector<std::uint64_t> counts;  ///< Bytes.
  std::vector<std::uint64_t> offsets;
  std::vector<std::uint64_t> names;  ///< Equal at a block's source and its target, and only there.
  std::uint64_t bytes = 0;
};

struct Buffers {
  std::span<std::byte> send;
  std::span<std::byte> receive;  ///< Broadcast and allreduce work in place, here.
};

/// What one rank sends in a step, and what it must receive. Knows no communication library.
class Workload {
 public:
  Workload(const BenchOptions& options, int rank, int ranks);

  int rank() const { return rank_; }
  int team() const { return team_; }
  /// A halo's ranks form a periodic grid with so many columns. Each has an array of 3 x 3 blocks in
  /// `receive`, and sends the middle one to the four ranks beside it.
  int columns() const;
  /// The member whose block lies at receive().offsets[side].
  int neighbour(int side) const;
  const Side& send() const { return send_; }
  const Side& receive() const { return receive_; }

  /// Writes contents that no other step has.
  void fill(Buffers buffers, std::uint64_t step) const;
  /// Reads every received byte.
  std::uint64_t count_wrong_blocks(Buffers buffers, std::uint64_t step) const;

 private:
  BenchOperation operation_;
  int rank_;
  int teams_;
  int team_;
  int member_;  ///< Its rank in the team.
  int members_;
  Side send_;
  Side receive_;
};

}  // namespace landfall::bench
