#pragma once

#include "bench/step_loop.hpp"
#include "landfall/job.hpp"

namespace landfall::bench {

/// Everything of a Subject on a Landfall job but the exchange: its buffers and its reductions.
class JobSubject : public Subject {
 public:
  JobSubject(Job& job, BenchMemory memory, const Workload& workload);

  int ranks() const override { return job_.size(); }
  Buffers buffers() override { return {send_.bytes(), receive_.bytes()}; }
  void barrier() override { job_.world().barrier(); }
  void max_over_ranks(std::span<double> values) override;
  void sum_over_ranks(std::span<std::uint64_t> values) override;

 protected:
  Job& job() const { return job_; }
  /// Puts this rank's block for `target` into its place there. For even all-to-all workloads.
  void put_block(int target, bool no_copy);

 private:
  class Area {
   public:
    Area(Job& job, BenchMemory memory, std::uint64_t size);
    std::span<std::byte> bytes() { return ordinary_.empty() ? allocation_.bytes() : ordinary_; }

   private:
    Allocation allocation_;
    std::vector<std::byte> ordinary_;
  };

  Job& job_;
  Area send_;
  Area receive_;
};

}  // namespace landfall::bench
