#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launcher/launch.hpp"

namespace landfall {

/// Where and how one command starts the launchers of a job.
struct HostPlan {
  std::vector<std::string> hosts;  ///< By node rank, spares included.
  std::string launch_with;         ///< For a shell, which adds a host and a command.
  bool passes_environment =
      true;                      ///< srun does it better, since it knows each node's own variables.
  bool skips_localhost = false;  ///< That needs no ssh.
  std::string rendezvous{};      ///< If the user has chosen one.
  std::optional<RunId> run_id{};
  std::vector<std::string> words{};  ///< The command line, which each launcher reads again.
};

/// Runs the job on those hosts, and returns the command's exit status. Throws Error for bad input,
/// before any process has been started.
int run_on_hosts(const Launch& launch, const HostPlan& plan);

}  // namespace landfall
