#pragma once

#include <landfall/landfall.hpp>
#include <optional>
#include <vector>

namespace brinewave {

struct LateRank {
  int rank = 0;
  int node = 0;
  int steps = 0;            ///< In which it came last.
  double milliseconds = 0;  ///< Behind the average of the others, in the median of those steps.
};

/// Notes who comes last after each step's arithmetic.
class Arrivals {
 public:
  void note(const landfall::StepReport& step);
  /// Collective. The rank that came last in most steps, if there is one.
  std::optional<LateRank> find_late(const landfall::Job& job);

 private:
  std::vector<int> last_ranks_;
  std::vector<double> waits_;  ///< In milliseconds.
};

}  // namespace brinewave
