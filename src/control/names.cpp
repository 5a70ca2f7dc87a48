#include "control/names.hpp"

#include <fmt/format.h>

#include "base/ranges.hpp"

namespace landfall {

std::string name_ranks(const std::vector<int>& ranks) {
  constexpr std::size_t kMostRuns = 6;
  auto [runs, left_out] = ranges_of(ranks, kMostRuns);
  if (left_out != 0) runs.push_back(fmt::format("and {} more", left_out));
  return fmt::format("rank{} {}", ranks.size() == 1 ? "" : "s", fmt::join(runs, ", "));
}

std::string name_node(const JobMap& job, int node) {
  std::vector<int> ranks;
  for (int rank = 0; rank < job.ranks; ++rank) {
    if (job.places[rank].node == node) ranks.push_back(rank);
  }
  return fmt::format("node {} ({})", node, name_ranks(ranks));
}

std::string name_duration(Duration duration) {
  return fmt::format("{:g} s", std::chrono::duration<double>(duration).count());
}

}  // namespace landfall
