#include "shm/names.hpp"

#include "base/format.hpp"

namespace landfall {

std::string name_node(const JobMap& job, int node) {
  std::vector<int> ranks;
  for (int rank = 0; rank < job.ranks; ++rank) {
    if (job.places[rank].node == node) ranks.push_back(rank);
  }
  return fmt::format("node {} ({})", node, name_all("rank", ranks));
}

}  // namespace landfall
