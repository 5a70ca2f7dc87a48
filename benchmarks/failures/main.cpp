// failures-at-scale: one rank of a naive exchange, or of Landfall's answer to it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/traffic.hpp"
#include "exchanges.hpp"

namespace landfall::bench {
namespace {

/// The datagrams that the busiest engine sends for a step, over steps made back to back.
double busiest_datagrams(Job& job, VariantExchange& exchange, int steps) {
  job.world().barrier();
  const std::uint64_t before = job.counters().datagrams;
  for (int step = 0; step < steps; ++step) exchange.exchange();
  const auto sent = static_cast<double>(job.counters().datagrams - before);
  return rounded(job.world().allreduce(sent, Reduction::max) / steps);
}

int run(const std::string& name, int batch, BenchOptions options) {
  const Variant variant = variants_by_name().at(name);
  const bool is_barrier = variant == Variant::counter_barrier || variant == Variant::tree_barrier;
  options.operation = is_barrier ? BenchOperation::barrier : BenchOperation::put;

  Job job;
  const Workload workload(options, job.rank(), job.size());
  VariantExchange exchange(job, variant, batch, workload);
  Result result = run_steps(options, workload, exchange);
  result["operation"] = name;
  result["wrong_on_return"] = job.world().allreduce(exchange.wrong_on_return(), Reduction::sum);
  if (is_barrier) {
    result["busiest_datagrams"] = busiest_datagrams(job, exchange, options.steps);
    result["max_control_messages"] = max_control_messages(job, [&] { exchange.exchange(); });
  }
  if (job.rank() == 0) print(result, true);
  job.leave();
  return result["wrong_blocks"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  CLI::App app("Times one variant of an exchange, and prints a line of JSON.");
  std::string variant;
  int batch = 1;
  landfall::BenchOptions options;
  app.option_defaults()->always_capture_default();
  app.add_option("VARIANT", variant)
      ->check(CLI::IsMember(landfall::bench::variants_by_name()))
      ->required();
  app.add_option("--block", options.block_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--batch", batch, "Blocks before each fence")->check(CLI::Range(1, 1 << 20));
  app.add_option("--steps", options.steps)->check(CLI::Range(1, 1 << 20));
  app.add_option("--warmup", options.warmup)->check(CLI::Range(0, 1 << 20));
  CLI11_PARSE(app, argc, argv);
  return landfall::bench::run(variant, batch, options);
} catch (const std::exception& error) {
  fmt::print(stderr, "failures-at-scale: {}\n", error.what());
  return 1;
}
