#include "bench/collective.hpp"

#include <chrono>

#include "base/clock.hpp"
#include "bench/traffic.hpp"

namespace landfall::bench {
namespace {

static_assert(static_cast<int>(BenchOperation::broadcast) == static_cast<int>(Pattern::broadcast),
              "the operations that move blocks are listed in the order of Pattern");

Exchange describe(BenchOperation operation, const Workload& workload, Buffers buffers) {
  if (operation > BenchOperation::broadcast) return {};
  Exchange exchange{static_cast<Pattern>(operation), buffers.send, buffers.receive, kRoot};
  if (exchange.pattern == Pattern::alltoallv || exchange.pattern == Pattern::scatterv) {
    exchange.send_layout.counts = workload.send().counts;
  }
  if (is_uneven(operation) && exchange.pattern != Pattern::scatterv) {
    exchange.receive_layout.counts = workload.receive().counts;
  }
  return exchange;
}

Duration process_time() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

}  // namespace

Collective::Collective(Job& job, const BenchOptions& options, const Workload& workload)
    : JobSubject(job,
                 options.operation == BenchOperation::put ? BenchMemory::symmetric : options.memory,
                 workload),
      operation_(options.operation),
      no_copy_(options.no_copy),
      is_planned_(options.plan),
      team_(options.teams == 1 ? job.world()
                               : job.world().split(workload.team(), job.rank()).value()),
      exchange_(describe(operation_, workload, JobSubject::buffers())) {
  if (operation_ == BenchOperation::halo) {
    const Indices shape{team_.size() / workload.columns(), workload.columns()};
    const GridArray array{JobSubject::buffers().receive, options.block_bytes, {}, {.margins = 1}};
    halo_ = HaloPlan(Decomposition::even(team_, shape, shape), {array},
                     {.widths = 1, .periodic = true, .corners = false});
  }
  if (options.plan && !halo_) plan_ = team_.plan(exchange_);
}

void Collective::exchange() {
  if (plan_) {
    run_plan(*plan_);
  } else if (halo_) {
    is_planned_ ? run_plan(*halo_) : halo_->run();
  } else if (operation_ == BenchOperation::barrier) {
    team_.barrier();
  } else if (operation_ == BenchOperation::put) {
    put_to_all();
  } else if (operation_ == BenchOperation::allreduce) {
    const auto values = buffers().receive;
    team_.allreduce(values.data(), values.size() / sizeof(double), Scalar::f64, Reduction::sum);
  } else {
    team_.run(exchange_);
  }
}

/// Both barriers are timed: one keeps the puts off a buffer that is being read, one flushes them.
void Collective::put_to_all() {
  barrier();
  for (int i = 1; i <= ranks(); ++i) put_block((job().rank() + i) % ranks(), no_copy_);
  barrier();
}

template <class AnyPlan>
void Collective::run_plan(AnyPlan& plan) const {
  plan.start();
  const Time end = clock_now() + compute_;
  while (clock_now() < end) {
    // Holds the core, as arithmetic would, and does not call the library.
  }
  plan.wait();
}

/// Zero on all but a node's first rank, so that each engine counts once.
Duration Collective::engine_time() const {
  return is_first_of_node(job()) ? job().engine_cpu_time() : Duration{};
}

void Collective::before_timed_step() {
  if (timed_steps_ == 0) engine_time_before_ = engine_time();
  own_time_ -= process_time();
}

void Collective::after_timed_step() {
  own_time_ += process_time();
  const StepReport step = job().last_step();
  phase_nanoseconds_[0] += step.ready.count();
  phase_nanoseconds_[1] += step.transfer.count();
  phase_nanoseconds_[2] += step.commit.count();
  ++timed_steps_;
}

void Collective::compute_for(Duration time) {
  compute_ = time;
  phase_nanoseconds_ = {};
  own_time_ = {};
  timed_steps_ = 0;
}

double Collective::cpu_per_step() {
  std::array nanoseconds = {
      static_cast<std::uint64_t>((own_time_ + engine_time() - engine_time_before_).count())};
  sum_over_ranks(nanoseconds);
  return static_cast<double>(nanoseconds[0]) / static_cast<double>(timed_steps_) / 1e9;
}

Result Collective::phase_times() {
  auto sums = phase_nanoseconds_;
  sum_over_ranks(sums);
  const auto mean_ms = [&](std::uint64_t sum) {
    return rounded(static_cast<double>(sum) / static_cast<double>(timed_steps_ * ranks()) / 1e6);
  };
  return {{"ready_ms", mean_ms(sums[0])},
          {"transfer_ms", mean_ms(sums[1])},
          {"commit_ms", mean_ms(sums[2])}};
}

}  // namespace landfall::bench
