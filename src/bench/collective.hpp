#pragma once

#include <array>
#include <optional>

#include "bench/job_subject.hpp"
#include "landfall/grid.hpp"

namespace landfall::bench {

/// The operation that the options name, made with Landfall's own calls.
class Collective : public JobSubject {
 public:
  Collective(Job& job, const BenchOptions& options, const Workload& workload);

  void exchange() override;
  void before_timed_step() override;
  void after_timed_step() override;

  /// From now on a plan's step computes for `time` between start and wait. Restarts the sums below.
  void compute_for(Duration time);
  /// Collective. The phases of the timed steps, as means over steps and ranks.
  Result phase_times();
  /// Collective. The processor time of the ranks inside a timed step, and of the engines, in
  /// seconds.
  double cpu_per_step();

 private:
  Duration engine_time() const;
  void put_to_all();
  template <class AnyPlan>
  void run_plan(AnyPlan& plan) const;

  BenchOperation operation_;
  bool no_copy_;
  bool is_planned_;
  Team team_;
  Exchange exchange_;
  std::optional<Plan> plan_;
  std::optional<HaloPlan> halo_;
  Duration compute_{};
  std::array<std::uint64_t, 3> phase_nanoseconds_{};
  std::uint64_t timed_steps_ = 0;
  Duration own_time_{};
  Duration engine_time_before_{};
};

}  // namespace landfall::bench
