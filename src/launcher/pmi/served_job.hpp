#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bootstrap/answer_board.hpp"
#include "bootstrap/fields.hpp"
#include "bootstrap/launcher_link.hpp"
#include "launcher/pmi/requests.hpp"

namespace landfall {

/// The job as landfall-pmi knows it, and its line to the launcher. A node is all the ranks of one
/// launcher. Any thread may call.
class ServedJob {
 public:
  ServedJob(LauncherLink link, std::string name, const std::vector<int>& node_sizes, int node);

  const std::string& name() const { return name_; }
  int ranks() const { return first_ranks_.back(); }
  int nodes() const { return static_cast<int>(first_ranks_.size()) - 1; }
  int own_node() const { return node_; }
  int first_rank(int node) const { return first_ranks_.at(node); }
  int size_of(int node) const { return first_rank(node + 1) - first_rank(node); }
  bool is_local(int rank) const {
    return rank >= first_rank(node_) && rank < first_rank(node_ + 1);
  }

  // Each of these comes before the rank's answer, so that the launcher has it when the rank exits.
  void tell(const char* kind, int rank, Fields fields = {}, int attached = -1) const;
  /// The rank must get no answer, or MPICH 4 returns from MPI_Abort. The launcher kills it.
  void note_abort(int rank, int code) const;
  void fail(const std::string& cause) const;

  /// Waits until every node has called, and returns their data by node. Returns nothing if the job
  /// has failed. The launcher then names the cause and ends the ranks, so they need no answer.
  std::optional<Fields> fence(std::string_view data) const;

 private:
  int socket_;
  AnswerBoard board_;
  std::string name_;
  std::vector<int> first_ranks_{0};
  int node_;
};

}  // namespace landfall
