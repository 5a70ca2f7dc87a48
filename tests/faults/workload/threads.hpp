#pragma once

#include <vector>

#include "rank.hpp"

namespace workload {

/// More threads than a rank could once have steps in progress, each on a team of its own. The
/// history sees only their join.
class Threads {
 public:
  explicit Threads(Rank& rank);

  /// Each rank starts its threads in an order of its own, so that all their calls must be let in
  /// before some can end.
  void run(Draw& shared);

 private:
  Rank* rank_;
  std::vector<landfall::Team> teams_;
};

}  // namespace workload
