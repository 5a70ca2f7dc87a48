#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "transfer.hpp"

namespace workload {

/// A blocking call, or the same step started and awaited. The two must match each other.
void run_either_way(const landfall::Team& team, const landfall::Exchange& exchange, Draw& own);
/// In place of Transfer::prepare: writes the blocks in slabs, and marks all but the last ready.
/// Most of its time passes between two such calls, where --act trip stops the rank.
void prepare_in_slabs(Rank& rank, landfall::Plan& plan, Transfer& transfer, Step step);
/// Waits or polls for a started step.
void await_step(Rank& rank, landfall::Plan& plan, const Transfer& transfer, Step step);

/// Four plans on overlapping teams, often active at once.
class Plans {
 public:
  Plans(Rank& rank, Draw shared);

  /// Starts some of them, runs `meanwhile`, and awaits them in an order of this rank's own.
  void run(Draw& shared, const std::function<void()>& meanwhile);
  /// After an error: asks for the verdict on every started step.
  void collect_verdicts();
  landfall::Plan& any() { return *entries_.front().plan; }

 private:
  struct Entry {
    Transfer transfer;
    Sequence steps;
    Area* receive;
    std::optional<landfall::Plan> plan = {};
    bool released = false;
    bool started = false;
  };

  void add(Group& group, landfall::Pattern pattern, Memory from, Memory into, Draw& shared);
  void start(Entry& entry);
  void finish(Entry& entry);

  Rank* rank_;
  std::deque<Entry> entries_;
};

}  // namespace workload
