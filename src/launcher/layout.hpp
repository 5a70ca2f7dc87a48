#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "shm/job_map.hpp"

namespace landfall {

/// Which ranks run on which node. They are numbered in blocks.
class JobLayout {
 public:
  /// `ranks_per_node` is "8" or "7,7,3". Throws Error(Code::invalid_argument).
  JobLayout(std::optional<int> nodes, std::string_view ranks_per_node);

  int nodes() const { return static_cast<int>(first_ranks_.size()) - 1; }
  int ranks() const { return first_ranks_.back(); }
  /// `node` may be nodes(), for the end of the last block.
  int first_rank(int node) const { return first_ranks_.at(node); }
  int node_of(int rank) const;

  /// Of a job that goes on with only so many nodes.
  JobLayout first_nodes(int count) const;

  const std::vector<int>& node_sizes() const { return node_sizes_; }
  /// As the constructor takes it.
  std::string ranks_per_node() const;
  /// What launchers compare: their version, and the options in the same words for equal layouts.
  std::string describe() const;
  /// "rank 9 (node 1)"
  std::string name_rank(int rank) const;

 private:
  std::vector<int> node_sizes_;
  std::vector<int> first_ranks_{0};
};

}  // namespace landfall
