#pragma once

#include <map>
#include <string>

#include "bench/job_subject.hpp"

namespace landfall::bench {

enum class Variant : std::uint8_t {
  // A block and then a flag to every rank. They differ in what keeps a flag behind its block.
  unfenced,
  target_fence,
  put_signal,
  global_fence,
  // No data.
  counter_barrier,
  tree_barrier,
  // A block to every rank, read as soon as the exchange returns.
  leave_early,
  alltoall,
};

const std::map<std::string, Variant>& variants_by_name();

/// The obvious barrier: every rank bumps one counter on rank 0, which then tells each of them.
/// It says that all ranks have arrived, and nothing about their puts to other ranks.
class CounterBarrier {
 public:
  explicit CounterBarrier(Job& job);
  void wait();

 private:
  Job& job_;
  Buffer<std::uint64_t> arrivals_;
  Buffer<std::uint64_t> released_;
  std::uint64_t round_ = 0;
};

/// The variants, as a subject of the benchmark's loop.
class VariantExchange : public JobSubject {
 public:
  VariantExchange(Job& job, bool no_copy, const Workload& workload);

  /// `batch` is how many targets get their blocks before the fence and their flags.
  void select(Variant variant, int batch);
  std::uint64_t steps() const { return steps_; }

  void exchange() override;
  void after_timed_step() override;

  /// This rank's blocks that were wrong when a timed exchange returned, since select(). The loop's
  /// own check comes after a barrier, which flushes, and so cannot see them.
  std::uint64_t wrong_on_return() const { return wrong_on_return_; }

 private:
  int target(int turn) const { return (job().rank() + 1 + turn) % ranks(); }
  void put_batch(int first_turn, int end_turn);

  Variant variant_ = Variant::unfenced;
  int batch_ = 1;
  bool no_copy_;
  const Workload& workload_;
  Buffer<std::uint64_t> flags_;
  CounterBarrier counter_barrier_;
  std::uint64_t steps_ = 0;
  std::uint64_t wrong_on_return_ = 0;
};

}  // namespace landfall::bench
