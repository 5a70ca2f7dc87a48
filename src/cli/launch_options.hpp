#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launcher/hosts/deputy.hpp"
#include "launcher/hosts/host_list.hpp"
#include "launcher/launch.hpp"

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's own name.
class App;
}

namespace landfall {

/// What `run` and `bench` share, as typed.
struct LaunchOptions {
  std::optional<int> nodes;
  std::optional<std::string> ranks_per_node;
  HostList hosts;
  bool has_hostfile = false;
  std::string launch_with;
  std::optional<Assignment> assignment;  ///< It takes the place of the options for the layout.
  std::optional<int> node_rank;
  std::string rendezvous;
  std::optional<RunId> run_id;
  std::vector<std::string> words;  ///< The whole command line.
  RestartPolicy restarts;
};

/// Adds the layout's options, and one for each setting.
void add_launch_options(CLI::App& app, LaunchOptions& options);

/// Adds --max-restarts and --spare-nodes.
void add_restart_options(CLI::App& app, RestartPolicy& policy);

/// Adds the named options, or all. Parsing one checks its value and sets its variable, which is how
/// it reaches the ranks.
void add_setting_options(CLI::App& app, const std::vector<std::string_view>& names = {});

Launch make_launch(const LaunchOptions& options, std::vector<std::string> command);

}  // namespace landfall
