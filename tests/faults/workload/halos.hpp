#pragma once

#include <functional>
#include <landfall/grid.hpp>

#include "rank.hpp"

namespace workload {

/// Halos on a periodic grid with one cell for each rank. A cell is a block.
class Halos {
 public:
  /// Collective.
  Halos(Rank& rank, Draw shared);

  /// Starts some, calls `meanwhile`, and waits for them in an order of this rank's own.
  void run(Draw& shared, const std::function<void()>& meanwhile);
  /// Collective. Destroys one, which may be released, and makes another on the same array.
  void replace(Draw& shared);
  /// One that is never replaced.
  landfall::HaloPlan& any() { return *entries_.front().halo; }

 private:
  struct Entry {
    Area* area;
    std::optional<landfall::HaloPlan> halo = {};
    std::size_t block = 0;
    std::uint64_t name = 0;
    std::uint64_t steps = 0;
    bool has_corners = false;
    bool is_released = false;
  };

  void make(Entry& entry, Draw& shared);
  void start(Entry& entry);
  void finish(Entry& entry);

  Rank* rank_;
  int columns_ = 1;
  std::vector<Entry> entries_;
};

}  // namespace workload
