#include "control/names.hpp"

#include <fmt/format.h>

namespace landfall {

std::string name_ranks(const std::vector<int>& ranks) {
  constexpr std::size_t kMostRuns = 6;
  std::vector<std::string> runs;
  for (std::size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
    if (runs.size() == kMostRuns) {
      runs.push_back(fmt::format("and {} more", ranks.size() - first));
      break;
    }
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    runs.push_back(first == last ? fmt::to_string(ranks[first])
                                 : fmt::format("{}-{}", ranks[first], ranks[last]));
  }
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
