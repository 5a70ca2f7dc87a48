#pragma once

#include "collective/shape.hpp"
#include "collective/steps.hpp"

namespace landfall {

/// Where one side of an exchange lies in the rank's memory.
struct Placement {
  std::uint64_t buffer = 0;
  std::uint64_t table = 0;  ///< Room for the side's `uneven`, if it has any.
};

/// A step's description without its number, ready to be opened any number of times.
struct Blueprint {
  Descriptor descriptor;
  Footprint footprint;
};

/// A rank's place in a team, and the descriptors of that team's steps.
class Membership {
 public:
  /// The most that the team's table needs.
  static std::uint64_t table_bytes(std::size_t members) {
    return 2 * members * sizeof(std::uint16_t);
  }

  /// `members` are world ranks in team order. Writes the table at `table` in `memory`.
  Membership(const JobMap& job, int rank, const std::vector<int>& members, std::byte* memory,
             std::uint64_t table);

  int member() const { return static_cast<int>(roster_.member); }
  int size() const { return static_cast<int>(roster_.size); }
  std::span<const std::uint16_t> members() const { return roster_.members(memory_); }

  /// A step that moves no blocks, and is committed by its first vote.
  Blueprint describe_vote(const Arguments& arguments, std::size_t value_bytes = 0,
                          const SizeSignature& balance = {}) const;
  Blueprint describe_exchange(const Shape& shape, const Placement& send,
                              const Placement& receive) const;

 private:
  Blocks place(const Side& side, const Placement& placement, Extent& footprint) const;

  const JobMap& job_;
  int rank_;
  std::byte* memory_;
  Roster roster_;
};

}  // namespace landfall
