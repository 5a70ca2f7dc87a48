#pragma once

#include <deque>
#include <utility>

#include "buffers.hpp"
#include "transfer.hpp"

namespace workload {

/// One-sided calls on the buffers of a step, just before and just after it.
///
/// Each member visits the symmetric buffers of the member a drawn distance ahead, its host. Nothing
/// but the step itself orders those calls with the blocks. It also starts transfers between its own
/// buffers, in any memory, and the host's depot.
class Surround {
 public:
  /// Collective.
  Surround(Rank& rank, const Buffers& buffers);

  /// A drawn pattern, as a blocking call or as a few steps of a new plan.
  void run_exchange(Draw& shared);
  void run_allreduce(Draw& shared);

 private:
  class Cast;
  /// The blocks that a visitor may touch, and what they hold in this step.
  struct Sights;

  void run_step(const Cast& cast, Transfer& mine, const Transfer& hosts, Step step,
                const std::function<void()>& arrive, const std::function<void()>& call);
  /// Starts transfers whose local ends are blocks that no visitor touches. Returns what the host's
  /// depot must hold after the step.
  std::vector<std::byte> lend_blocks(const Cast& cast, const Transfer& mine, const Sights& here,
                                     Step step);
  /// Damages the start of `place`, and starts a get that undoes that.
  void fetch_again(std::span<std::byte> place, int host);
  void end_visits(Group& group);
  void visit_before(const Cast& cast, const Sights& sights);
  void visit_after(const Cast& cast, const Sights& sights);

  /// Makes the host's `place` hold `contents`, where it holds their `damaged` form.
  void mend(std::span<std::byte> place, std::span<const std::byte> contents, int host);
  /// Changes the host's `place` in any way.
  void spoil(std::span<std::byte> place, int host);
  void put(std::span<std::byte> place, std::span<const std::byte> contents, int host);
  /// If it is `alone`, with no write to follow it, it may only be started.
  void get(std::string_view check, std::span<std::byte> place, std::span<const std::byte> wanted,
           int host, bool alone);
  /// Memory for a started call, until the next step has returned.
  Area& lend(std::size_t bytes);
  void take_back_loans();
  /// Sometimes fences, or flushes so that nothing is outstanding at the step's entry.
  void settle(int host);

  Rank* rank_;
  landfall::Job* job_;
  History* history_;
  const Buffers* buffers_;
  Area* depot_;  ///< One half for gets, and one for puts.
  std::deque<Area> loans_;
  std::vector<std::pair<Area*, std::string_view>> started_gets_;  ///< With their checks.
};

}  // namespace workload
