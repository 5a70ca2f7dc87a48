#include "bench/step_loop.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <numeric>
#include <vector>

#include "base/clock.hpp"
#include "base/hash.hpp"

namespace landfall::bench {
namespace {

/// By the nearest-rank method, so the value is one that was measured.
double percentile(const std::vector<double>& sorted, std::size_t percent) {
  return rounded(sorted[(sorted.size() * percent + 99) / 100 - 1]);
}

/// Counts this thread's own processor time, so that a library that takes its core pays for it.
void compute(Duration time) {
  const auto used = [] {
    timespec now{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
  };
  for (const auto end = used() + time; used() < end;) {
  }
}

double ms_since(Time start) {
  return std::chrono::duration<double, std::milli>(clock_now() - start).count();
}

}  // namespace

Result run_steps(const BenchOptions& options, const Workload& workload, Subject& subject,
                 std::uint64_t first_step) {
  const Buffers buffers = subject.buffers();
  std::vector<double> times;
  std::uint64_t wrong_blocks = 0;
  Time loop_start;
  for (int step = 0; step < options.warmup + options.steps; ++step) {
    if (step == options.warmup) {
      if (options.late) subject.barrier();
      loop_start = clock_now();
    }
    const auto late_rank = static_cast<int>(hash_of(step) % subject.ranks());
    if (options.late && late_rank == workload.rank()) compute(*options.late);
    workload.fill(buffers, first_step + step);
    if (!options.late) subject.barrier();
    if (step >= options.warmup) subject.before_timed_step();
    const Time start = clock_now();
    subject.exchange();
    const double time = ms_since(start);
    if (step >= options.warmup) {
      times.push_back(time);
      subject.after_timed_step();
    }
    // No rank checks, and takes a core, while another is on the clock.
    if (!options.late) subject.barrier();
    wrong_blocks += workload.count_wrong_blocks(buffers, first_step + step);
  }

  std::array mean_ms = {ms_since(loop_start) / options.steps};
  subject.max_over_ranks(times);
  std::ranges::sort(times);
  const std::vector<std::uint64_t>& received = workload.receive().counts;
  std::array totals = {wrong_blocks, std::reduce(received.begin(), received.end())};
  subject.sum_over_ranks(totals);
  Result result = {{"operation", to_string(options.operation)},
                   {"ranks", subject.ranks()},
                   {"block_bytes", options.block_bytes},
                   {"steps", options.steps},
                   {"p50_ms", percentile(times, 50)},
                   {"p99_ms", percentile(times, 99)},
                   {"max_ms", percentile(times, 100)},
                   {"wrong_blocks", totals[0]},
                   {"bytes_per_step", totals[1]}};
  if (!options.late) return result;
  subject.max_over_ranks(mean_ms);
  result["mean_ms"] = rounded(mean_ms[0]);
  return result;
}

void print(const Result& result, bool json) {
  if (json) {
    fmt::print("{}\n", result.dump());
  } else {
    for (const auto& [name, value] : result.items()) {
      fmt::print("{:<22}{}\n", name, value.is_string() ? value.get<std::string>() : value.dump());
    }
  }
  if (std::fflush(stdout) != 0) throw fmt::system_error(errno, "cannot write the result");
}

double rounded(double value) { return std::round(value * 1e4) / 1e4; }

}  // namespace landfall::bench
