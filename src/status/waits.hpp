#pragma once

#include "status/causes.hpp"

// Who waits for whom in a running job.

namespace landfall {

/// A step that has been undecided for a second or more.
struct HeldStep {
  OpenStepReport::Head head;
  std::size_t members = 0;
  std::vector<int> entered;
  std::vector<int> missing;
  /// Their nodes have not answered, or they have entered more steps than they list.
  std::vector<int> unknown;
};

/// The oldest comes first.
std::vector<HeldStep> find_held_steps(std::span<const NodeReport> nodes);

/// It refers to `job`.
Evidence evidence_of(const JobReport& job);

}  // namespace landfall
