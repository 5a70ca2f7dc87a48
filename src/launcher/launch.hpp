#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launcher/layout.hpp"
#include "launcher/run_id.hpp"

namespace landfall {

inline constexpr const char* kTokenVariable = "LANDFALL_TOKEN";

/// One launcher's part in a job that spans machines.
struct Seat {
  int node = 0;
  std::string rendezvous;  ///< "host:port"
  RunId run;
};

struct RestartPolicy {
  int max_restarts = 0;
  int spare_nodes = 0;
  bool predecessor_is_dead = false;
  Duration step_timeout{};  ///< 0 for none.
  int min_nodes = 0;        ///< 0 if the job needs all.
};

struct Launch {
  JobLayout layout;
  std::optional<Seat> seat;  ///< Without it, every node runs here.
  std::vector<std::string> command;
  RestartPolicy restarts = {};
  bool commands_may_differ = false;

  /// What must be equal on all launchers of a run.
  std::string describe() const;
  /// The ranks on this machine are first_rank() up to, but not including, end_rank().
  int first_rank() const { return layout.first_rank(own_node()); }
  int end_rank() const { return layout.first_rank(seat ? seat->node + 1 : layout.nodes()); }
  int own_ranks() const { return end_rank() - first_rank(); }
  /// The first one here.
  int own_node() const { return seat ? seat->node : 0; }
  int launchers() const { return layout.nodes() + restarts.spare_nodes; }
};

/// Throws Error unless the nodes, spares and restarts fit together.
void check_nodes(const Launch& launch);

/// Runs the job with the settings in the environment, and returns the launcher's exit status.
/// Throws Error for bad input, before any process has been started.
int run_job(const Launch& launch);

}  // namespace landfall
