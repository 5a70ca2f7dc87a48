#pragma once

#include <algorithm>
#include <vector>

#include "scenario.hpp"

namespace landfall::sim {

struct Stretch {
  Time began;
  Time ended;
};

/// When a job was at rest: no rank had made a one-sided call, and none had a step open, but for a
/// `leave` that waited for a rank of its own node. There is then no call that could need a link, so
/// P4 asks for no error and P7 allows none. journal/needed-links.md has the argument.
class Rests {
 public:
  enum class Doing : std::uint8_t { computing, leaving, other };

  explicit Rests(const Scenario& scenario)
      : scenario_(scenario), ranks_(scenario.ranks(), Doing::other), busy_(scenario.ranks()) {}

  /// Call as a rank begins an instruction.
  void note(int rank, Doing doing, Time now) {
    const bool was_at_rest = is_at_rest();
    busy_ += int{doing == Doing::other} - int{ranks_[rank] == Doing::other};
    ranks_[rank] = doing;
    const bool rests = busy_ == 0 && all_nodes_compute();
    if (rests && !was_at_rest) stretches_.push_back({now, kNever});
    if (!rests && was_at_rest) stretches_.back().ended = now;
  }

  bool is_at_rest() const { return !stretches_.empty() && stretches_.back().ended == kNever; }
  bool cover(Time from, Time to) const {
    return std::ranges::any_of(
        stretches_, [&](const Stretch& rest) { return rest.began <= from && to <= rest.ended; });
  }

 private:
  bool all_nodes_compute() const {
    std::vector<bool> computes(scenario_.nodes);
    for (int rank = 0; rank < scenario_.ranks(); ++rank) {
      if (ranks_[rank] == Doing::computing) computes[scenario_.node_of[rank]] = true;
    }
    return std::ranges::count(computes, false) == 0;
  }

  const Scenario& scenario_;
  std::vector<Doing> ranks_;
  int busy_;  ///< How many do something other.
  std::vector<Stretch> stretches_;
};

}  // namespace landfall::sim
