// landfall-bench: one rank of a benchmark. `landfall bench` starts it, and so can any launcher.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <exception>

#include "bench/collective.hpp"
#include "bench/traffic.hpp"

namespace landfall::bench {
namespace {

/// Runs the steps again with computation inside, and says how much of the exchange went away.
Result measure_overlap(const BenchOptions& options, const Workload& workload,
                       Collective& collective, const Result& alone) {
  collective.compute_for(options.compute);
  Result result = run_steps(options, workload, collective, options.warmup + options.steps);
  const double compute_ms = std::chrono::duration<double, std::milli>(options.compute).count();
  const double alone_ms = alone["p50_ms"];
  const double exposed_ms = result["p50_ms"].get<double>() - compute_ms;
  result["wrong_blocks"] =
      result["wrong_blocks"].get<std::uint64_t>() + alone["wrong_blocks"].get<std::uint64_t>();
  result["compute_ms"] = compute_ms;
  result["alone_p50_ms"] = alone_ms;
  result["hidden_share"] = rounded(1 - exposed_ms / alone_ms);
  return result;
}

int measure(Job& job, const BenchOptions& options) {
  const Workload workload(options, job.rank(), job.size());
  Collective collective(job, options, workload);

  Result result = run_steps(options, workload, collective);
  const double cpu_per_step = collective.cpu_per_step();
  if (options.compute > Duration{}) result = measure_overlap(options, workload, collective, result);
  result["nodes"] = job.nodes();
  if (const double bytes = result["bytes_per_step"]; bytes != 0)
    result["cpu_s_per_gb"] = rounded(cpu_per_step / bytes * 1e9);
  result.update(traffic_totals(job));
  if (options.operation < BenchOperation::put) result.update(collective.phase_times());
  result["max_control_messages"] = max_control_messages(job, [&] { collective.exchange(); });

  if (job.rank() == 0) print(result, options.json);
  job.leave();
  return result["wrong_blocks"] == 0 ? 0 : 1;
}

int run(const BenchOptions& options) {
  Job job;
  try {
    return measure(job, options);
  } catch (const std::exception& error) {
    job.abort(error.what());
    throw;
  }
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  CLI::App app("Times one operation on the ranks of a job, and checks every byte.");
  landfall::BenchOptions options;
  landfall::add_bench_options(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& done) {
    return app.exit(done);
  }
  return landfall::bench::run(options);
} catch (const std::exception& error) {
  landfall::print_failure("landfall-bench", error.what());
  return 1;
}
