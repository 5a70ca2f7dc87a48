#include "exchanges.hpp"

#include <algorithm>

namespace landfall::bench {

const std::map<std::string, Variant>& variants_by_name() {
  using enum Variant;
  static const std::map<std::string, Variant> names = {
      {"unfenced", unfenced},         {"target-fence", target_fence},
      {"put-signal", put_signal},     {"global-fence", global_fence},
      {"tree-barrier", tree_barrier}, {"counter-barrier", counter_barrier},
      {"leave-early", leave_early},   {"alltoall", alltoall}};
  return names;
}

CounterBarrier::CounterBarrier(Job& job)
    : job_(job),
      arrivals_(job.allocate<std::uint64_t>(1)),
      released_(job.allocate<std::uint64_t>(1)) {}

void CounterBarrier::wait() {
  ++round_;
  job_.atomic_add(arrivals_.data(), 1, 0);
  if (job_.rank() == 0) {
    job_.wait_until(arrivals_.data(), Compare::at_least, round_ * job_.size());
    for (int rank = 0; rank < job_.size(); ++rank) job_.atomic_add(released_.data(), 1, rank);
  }
  job_.wait_until(released_.data(), Compare::at_least, round_);
}

VariantExchange::VariantExchange(Job& job, bool no_copy, const Workload& workload)
    : JobSubject(job, BenchMemory::symmetric, workload),
      no_copy_(no_copy),
      workload_(workload),
      flags_(job.allocate<std::uint64_t>(job.size())),
      counter_barrier_(job) {}

void VariantExchange::select(Variant variant, int batch) {
  variant_ = variant;
  batch_ = batch;
  wrong_on_return_ = 0;
}

void VariantExchange::exchange() {
  ++steps_;
  switch (variant_) {
    case Variant::counter_barrier:
      counter_barrier_.wait();
      break;
    case Variant::tree_barrier:
      barrier();
      break;
    case Variant::leave_early:
      for (int turn = 0; turn < ranks(); ++turn) put_block(target(turn), no_copy_);
      counter_barrier_.wait();
      break;
    case Variant::alltoall:
      job().world().alltoall(buffers().send, buffers().receive);
      break;
    default:
      for (int turn = 0; turn < ranks(); turn += batch_) {
        put_batch(turn, std::min(turn + batch_, ranks()));
      }
      barrier();  // Flushes, so that the time is that of bytes delivered.
  }
}

void VariantExchange::put_batch(int first_turn, int end_turn) {
  for (int turn = first_turn; turn < end_turn; ++turn) put_block(target(turn), no_copy_);
  if (variant_ == Variant::global_fence) job().flush_all();
  std::uint64_t* flag = &flags_[job().rank()];
  for (int turn = first_turn; turn < end_turn; ++turn) {
    if (variant_ == Variant::target_fence) job().fence(target(turn));
    if (variant_ == Variant::put_signal) {
      job().put_signal_bytes(flag, &steps_, 0, flag, steps_, target(turn));
    } else {
      job().put_bytes(flag, &steps_, sizeof steps_, target(turn));
    }
  }
}

void VariantExchange::after_timed_step() {
  if (variant_ != Variant::leave_early && variant_ != Variant::alltoall) return;
  wrong_on_return_ += workload_.count_wrong_blocks(buffers(), steps_ - 1);
}

}  // namespace landfall::bench
