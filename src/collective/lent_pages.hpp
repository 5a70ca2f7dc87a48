#pragma once

#include "collective/shape.hpp"

namespace landfall {

/// The pages of ordinary memory that lanes read or write in a step. The rank takes their faults
/// beforehand, since a lane that waits for a page holds up its whole node, and soon looks dead.
class LentPages {
 public:
  void add(const Side& side, const std::byte* buffer, Use use);

  std::uint64_t bytes() const { return runs_.empty() ? 0 : runs_.back().end; }
  /// Faults in a part, from `done` on, and moves that on.
  void fault_in(const NodeMemory& memory, std::uint64_t& done) const;

 private:
  struct Run {
    Extent addresses;
    Use use;
    std::uint64_t end;  ///< The bytes of all runs up to and with this one.
  };

  std::vector<Run> runs_;
};

}  // namespace landfall
