#pragma once

#include <optional>
#include <vector>

#include "transfer.hpp"
#include "tripwire.hpp"

namespace workload {

/// The blocking collectives, and plans that live for one step at most.
class Collectives {
 public:
  Collectives(Rank& rank, const Buffers& buffers);

  /// One step with drawn sizes on a drawn team.
  void run_any(landfall::Pattern pattern, Draw& shared);
  /// One step of the world with the largest blocks.
  void run_full(landfall::Pattern pattern, Draw& shared);
  /// Two steps of one team, of which the first is only started.
  void run_behind_started(Draw& shared);
  /// An alltoall, after which each rank looks at a block between two others.
  void run_and_look_elsewhere(Draw& shared);
  /// A new plan, whose block must land on top of a put from before a fence.
  void run_plan_behind_put(Draw& shared);
  /// A new plan, which some ranks release and nobody starts.
  void abandon_plan();
  /// A new plan, which after a few steps some members start and the others destroy.
  void withdraw_plan(Draw& shared, bool in_slabs = false);
  /// A new plan, whose blocks are marked ready in slabs, with other calls before each start.
  void stream_plan(Draw& shared, const std::function<void(Draw&)>& meanwhile);
  /// One rank disagrees about the sizes, the root or the pattern.
  void run_mismatch(Draw& shared);
  /// Allocates sizes that differ by rank, and frees them.
  void allocate_and_free();

 private:
  void run(Group& group, const Shape& shape);
  void run(Group& group, const Shape& shape, Buffers::Pair pair);
  void expect_mismatch(Step step, const std::function<void()>& call);
  /// For --act trip: stops a rank in the middle of a block.
  std::optional<Tripwire> lay_tripwire(const Transfer& transfer, Step step);
  /// For an alltoall between the symmetric areas. Returns the range of all its blocks.
  Range prepare_alltoall(std::size_t block_bytes, std::uint64_t tag);
  landfall::Plan plan_alltoall(Range all);

  Rank* rank_;
  Sequence new_plans_;  ///< The first step of each.
  const Buffers* buffers_;
  Area* send_;  ///< Symmetric, like `receive_`.
  Area* receive_;
  std::vector<pid_t> pids_;  ///< For --act trip.
};

/// One allreduce of a drawn type, length and reduction, on a drawn team.
void run_allreduce(Rank& rank, Draw& shared);

}  // namespace workload
