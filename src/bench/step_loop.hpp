#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>

#include "bench/options.hpp"
#include "bench/workload.hpp"

namespace landfall::bench {

/// The exchange that is timed, and the few calls that the loop needs around it.
class Subject {
 public:
  Subject() = default;
  Subject(const Subject&) = delete;
  Subject& operator=(const Subject&) = delete;
  virtual ~Subject() = default;

  virtual int ranks() const = 0;
  virtual Buffers buffers() = 0;
  virtual void exchange() = 0;
  // These run around each timed exchange, off the clock.
  virtual void before_timed_step() {}
  virtual void after_timed_step() {}

  virtual void barrier() = 0;
  virtual void max_over_ranks(std::span<double> values) = 0;
  virtual void sum_over_ranks(std::span<std::uint64_t> values) = 0;
};

/// Named figures, in the order in which they are printed.
using Result = nlohmann::ordered_json;

/// Collective. Each step is: fill, barrier, timed exchange, barrier, check. Its time is the slowest
/// rank's. Steps are numbered from `first_step`, so that a second run has fresh contents too.
/// With `late` there are no barriers, and `mean_ms` is the whole loop's time over its steps.
Result run_steps(const BenchOptions& options, const Workload& workload, Subject& subject,
                 std::uint64_t first_step = 0);

/// Prints one line of JSON, or one figure a line.
void print(const Result& result, bool json);

/// Rounds to four decimals, for printing.
double rounded(double value);

}  // namespace landfall::bench
