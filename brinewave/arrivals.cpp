#include "arrivals.hpp"

#include <algorithm>

namespace brinewave {

void Arrivals::note(const landfall::StepReport& step) {
  last_ranks_.push_back(step.last_rank);
  waits_.push_back(
      std::chrono::duration<double, std::milli>(step.ready + step.transfer + step.commit).count());
}

std::optional<LateRank> Arrivals::find_late(const landfall::Job& job) {
  constexpr std::size_t kFewestSteps = 10;
  if (job.size() == 1 || waits_.size() < kFewestSteps) return std::nullopt;
  job.world().broadcast(last_ranks_, 0);
  std::vector<int> sorted = last_ranks_;
  std::ranges::sort(sorted);
  const int rank = sorted[sorted.size() / 2];  // A majority is also the median.
  const auto steps = static_cast<int>(std::ranges::count(sorted, rank));
  if (rank < 0 || 2 * steps <= std::ssize(sorted)) return std::nullopt;

  // Clocks differ between machines, but whoever comes late waits that much less.
  std::vector<double> delays;
  for (std::size_t i = 0; i < waits_.size(); ++i) {
    if (last_ranks_[i] != rank) continue;
    delays.push_back(job.rank() == rank ? -waits_[i] : waits_[i] / (job.size() - 1));
  }
  job.world().allreduce(delays, landfall::Reduction::sum);
  std::ranges::sort(delays);
  return LateRank{rank, job.node_of(rank), steps, delays[delays.size() / 2]};
}

}  // namespace brinewave
