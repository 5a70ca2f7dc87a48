// fence-chain: put, fence, put, ... over the same bytes of each target. The last put must win.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/job_subject.hpp"

namespace landfall::bench {
namespace {

class Chain : public JobSubject {
 public:
  Chain(Job& job, const Workload& workload, std::size_t block, int links)
      : JobSubject(job, BenchOperation::put, workload), decoy_(block), links_(links) {}

  void exchange() override {
    std::byte* place = buffers().receive.data() + job().rank() * decoy_.size();
    for (int turn = 1; turn <= ranks(); ++turn) {
      const int target = (job().rank() + turn) % ranks();
      for (int link = 1; link < links_ && target != job().rank(); ++link) {
        job().put_bytes(place, decoy_.data(), decoy_.size(), target);
        job().fence(target);
      }
      put_block(target);
    }
    job().flush_all();
  }

 private:
  std::vector<std::byte> decoy_;
  int links_;
};

int run(const BenchOptions& options, int links) {
  Job job;
  const Workload workload(options, job.rank(), job.size());
  Chain chain(job, workload, options.block_bytes, links);
  const Result result = run_steps(options, workload, chain);
  if (job.rank() == 0) print(result, true);
  job.leave();
  return result["wrong_blocks"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  CLI::App app("Times a chain of fenced puts to each other rank.");
  landfall::BenchOptions options;
  options.operation = landfall::BenchOperation::put;
  int links = 32;
  app.add_option("--links", links)->check(CLI::Range(1, 1 << 20));
  app.add_option("--block", options.block_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--steps", options.steps)->check(CLI::Range(1, 1 << 20));
  CLI11_PARSE(app, argc, argv);
  return landfall::bench::run(options, links);
} catch (const std::exception& error) {
  fmt::print(stderr, "fence-chain: {}\n", error.what());
  return 1;
}
