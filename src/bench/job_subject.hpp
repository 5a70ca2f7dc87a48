#pragma once

#include "bench/step_loop.hpp"
#include "landfall/job.hpp"

namespace landfall::bench {

/// Everything of a Subject on a Landfall job but the exchange: its buffers and its reductions.
class JobSubject : public Subject {
 public:
  JobSubject(Job& job, BenchOperation operation, const Workload& workload);

  int ranks() const override { return job_.size(); }
  Buffers buffers() override { return {send_.bytes(), receive_.bytes()}; }
  void barrier() override { job_.world().barrier(); }
  void max_over_ranks(std::span<double> values) override;
  void sum_over_ranks(std::span<std::uint64_t> values) override;

 protected:
  Job& job() const { return job_; }
  /// Puts this rank's block for `target` into its place there. For even all-to-all workloads.
  void put_block(int target);

 private:
  Job& job_;
  Allocation send_;
  Allocation receive_;
};

}  // namespace landfall::bench
