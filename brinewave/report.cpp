#include "report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>

namespace brinewave {
namespace {

constexpr std::chrono::seconds kLongestQuiet(3);
/// Of a step. Among few ranks, one is often last by a hair.
constexpr double kNotableDelay = 0.05;

/// By the nearest-rank method, so the value is one that was measured. A run that resumes after
/// its last step has none.
double percentile(std::vector<double>& times, std::size_t percent) {
  if (times.empty()) return 0;
  std::ranges::sort(times);
  return times[(times.size() * percent + 99) / 100 - 1];
}

}  // namespace

Report::Report(const landfall::Job& job, Options options)
    : options_(std::move(options)), nodes_(job.nodes()), prints_(job.rank() == 0) {
  if (!prints_ || options_.json) return;
  const Grid& grid = options_.grid;
  fmt::print("Brinewave: a {} x {} grid on {} ranks and {} nodes, in blocks of {} bytes\n",
             grid.extent(Axis::x), grid.extent(Axis::y), grid.ranks, nodes_,
             grid.tile_cells() * sizeof(Complex));
  std::fflush(stdout);
}

void Report::resume(int step) {
  last_step_ = step;
  last_line_ = Clock::now();
  if (!prints_ || options_.json || step == 0) return;
  fmt::print("  resumed after step {}\n", step);
  std::fflush(stdout);
}

void Report::progress(int step, double drift) {
  if (!prints_ || options_.json) return;
  const std::chrono::duration<double> elapsed = Clock::now() - last_line_;
  const bool new_tenth = step * 10 / options_.steps > (step - 1) * 10 / options_.steps;
  if (!new_tenth && elapsed < kLongestQuiet) return;
  fmt::print("  step {:>5} of {}   t = {:6.2f}   {:7.1f} steps/s   drift {:.1e}{}\n", step,
             options_.steps, step * kTimeStep, (step - last_step_) / elapsed.count(), drift,
             on_disk_ ? fmt::format("   on disk: step {}", *on_disk_) : "");
  std::fflush(stdout);
  last_step_ = step;
  last_line_ = Clock::now();
}

void Report::result(Outcome outcome) const {
  if (!prints_) return;
  const double rate = static_cast<double>(outcome.step_times.size()) / outcome.seconds;
  const double p50 = percentile(outcome.step_times, 50);
  const double p99 = percentile(outcome.step_times, 99);
  const double wait = percentile(outcome.wait_times, 50);
  const std::string hash = fmt::format("{:016x}", outcome.field_hash);
  if (outcome.late && outcome.late->milliseconds < kNotableDelay * p50) outcome.late.reset();
  if (options_.json) {
    const nlohmann::ordered_json line = {
        {"ranks", options_.grid.ranks},
        {"nodes", nodes_},
        {"block_bytes", options_.grid.tile_cells() * sizeof(Complex)},
        {"steps", options_.steps},
        {"steps_per_second", rate},
        {"p50_ms", p50},
        {"p99_ms", p99},
        {"wait_p50_ms", wait},
        {"late_rank", outcome.late ? nlohmann::json(outcome.late->rank) : nlohmann::json()},
        {"bytes_checked", outcome.bytes_checked},
        {"drift", outcome.drift},
        {"highest_wave", outcome.highest},
        {"field_hash", hash}};
    fmt::print("{}\n", line.dump());
    return;
  }
  fmt::print("Speed         {:.1f} steps a second\n", rate);
  fmt::print(
      "Step time     p50 {:.3f} ms, p99 {:.3f} ms; waiting for the transpose, p50 {:.3f} ms\n", p50,
      p99, wait);
  if (const auto& late = outcome.late) {
    fmt::print("Late          rank {} on node {} came last in {} of {} steps, by {:.3f} ms\n",
               late->rank, late->node, late->steps, options_.steps, late->milliseconds);
  }
  fmt::print("Checked       {} bytes ({:.2f} GiB), every block as it was sent\n",
             outcome.bytes_checked, std::ldexp(outcome.bytes_checked, -30));
  fmt::print("Conserved     the sum of |A|^2, to {:.1e} of itself\n", outcome.drift);
  fmt::print("Highest wave  {:.2f} times the swell\n", outcome.highest);
  fmt::print("Field hash    {}\n", hash);
  if (!options_.picture.empty()) fmt::print("Picture       {}\n", options_.picture);
}

}  // namespace brinewave
