#pragma once

#include "collective/shape.hpp"

namespace landfall {

/// One side's blocks in ordinary memory, which other processes read or write where they lie. The
/// rank takes their page faults first, since a lane that waits for a page holds up its whole node.
class LentPages {
 public:
  /// Nothing is lent.
  LentPages() = default;
  LentPages(const Side& side, const std::byte* buffer, Use use);

  bool covers(const Extent& addresses) const;
  std::uint64_t bytes() const { return runs_.empty() ? 0 : runs_.back().end; }
  /// Faults in a part, from `done` on, and moves that on.
  void fault_in(const NodeMemory& memory, std::uint64_t& done) const;
  /// Tells Valgrind that the lanes have written them.
  void mark_written() const;

 private:
  struct Run {
    Bytes place;
    std::uint64_t end;  ///< The bytes of all runs up to and with this one.
  };

  Use use_ = Use::read;
  std::vector<Run> runs_;  ///< In rising order, and apart.
};

}  // namespace landfall
