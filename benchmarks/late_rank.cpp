// late-rank: an all-to-all that the last rank enters late. The lateness is part of the time.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "bench/job_subject.hpp"

namespace landfall::bench {
namespace {

class LateAlltoall : public JobSubject {
 public:
  LateAlltoall(Job& job, const Workload& workload, int late_us)
      : JobSubject(job, BenchOperation::alltoall, workload), late_(late_us) {}

  void exchange() override {
    if (job().rank() == ranks() - 1) std::this_thread::sleep_for(late_);
    job().world().alltoall(buffers().send, buffers().receive);
  }

 private:
  std::chrono::microseconds late_;
};

int run(const BenchOptions& options, int late_us) {
  Job job;
  const Workload workload(options, job.rank(), job.size());
  LateAlltoall exchange(job, workload, late_us);
  const Result result = run_steps(options, workload, exchange);
  if (job.rank() == 0) print(result, true);
  job.leave();
  return result["wrong_blocks"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  CLI::App app("Times an all-to-all with one late rank.");
  landfall::BenchOptions options;
  options.operation = landfall::BenchOperation::alltoall;
  int late_us = 1000;
  app.add_option("--late-us", late_us)->check(CLI::Range(0, 1 << 24));
  app.add_option("--steps", options.steps)->check(CLI::Range(1, 1 << 20));
  CLI11_PARSE(app, argc, argv);
  return landfall::bench::run(options, late_us);
} catch (const std::exception& error) {
  fmt::print(stderr, "late-rank: {}\n", error.what());
  return 1;
}
