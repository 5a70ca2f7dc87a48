#include "cli/launch_options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>

#include "base/shell.hpp"
#include "cli/host_options.hpp"
#include "landfall/error.hpp"
#include "settings/checked_option.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr const char* kNoFolderVariable = "LANDFALL_NO_CHECKPOINT_DIR";
constexpr const char* kDifferentCommandsVariable = "LANDFALL_DIFFERENT_COMMANDS";

/// A path or a name can be any text, so these slips would go unnoticed.
void check_value(const SettingSpec& spec, const std::string& text) {
  if (text.starts_with("--")) {
    throw Error(Code::invalid_argument,
                fmt::format("'{}' is an option, so the {} is missing. Is a variable unset?", text,
                            spec.value_name));
  }
  if (text == "~" || text.starts_with("~/")) {
    throw Error(Code::invalid_argument,
                fmt::format("the shell has not expanded '{}'. Write \"$HOME{}\", or ./{} for a "
                            "folder of that name",
                            text, text.substr(1), text));
  }
}

void add_setting_option(CLI::App& app, const SettingSpec& spec) {
  const std::string fallback =
      *spec.fallback == '\0' ? "" : fmt::format(" (default: {})", spec.fallback);
  add_checked(app, spec.option, fmt::format("{}{} [{}]", spec.help, fallback, spec.variable),
              [&spec](const std::string& text) {
                check_value(spec, text);
                Settings unused;
                spec.apply(unused, text);
                ::setenv(spec.variable, text.c_str(), 1);
              })
      ->type_name(spec.value_name)
      ->take_last()
      ->group("Settings");
}

/// The user's own line, with one more option.
std::string line_with(const LaunchOptions& options, const std::string& option) {
  std::vector<std::string> line;
  std::ranges::transform(options.words, std::back_inserter(line), quote_for_shell);
  line.insert(line.begin() + 2, option);
  return fmt::to_string(fmt::join(line, " "));
}

bool is_on(const char* variable) try {
  return parse_switch(environment_value(variable).value_or("off"));
} catch (const Error& error) {
  throw Error(error.code(), fmt::format("{}: {}", variable, error.what()));
}

/// Launchers that are all new know no more than a new job's would. Only a folder can tell them.
void check_first_start(const LaunchOptions& options) {
  if (is_on(kNoFolderVariable) || options.restarts.max_restarts == 0 ||
      environment_value("LANDFALL_CHECKPOINT_DIR"))
    return;
  throw Error(Code::invalid_argument,
              fmt::format("--node-rank with --max-restarts needs a folder that all machines share, "
                          "to tell a first start from one after all machines were lost. If you "
                          "have none, give --no-checkpoint-dir, and the run then begins afresh. "
                          "Otherwise: {}",
                          line_with(options, "--checkpoint-dir DIR")));
}

RunId choose_run_id(const LaunchOptions& options) {
  if (options.run_id) return *options.run_id;
  if (const auto id = run_id_from_environment()) return *id;
  throw Error(Code::invalid_argument,
              fmt::format("--node-rank needs --run-id or {}{}. Give all machines the same id, and "
                          "raise its number for each new run: {}",
                          kRunIdVariable,
                          environment_value("SLURM_STEP_ID")
                              ? ", unless srun starts the launcher itself or through `exec`"
                              : "",
                          line_with(options, "--run-id myrun.1")));
}

void add_switch(CLI::App& app, const char* name, const char* variable, const char* help,
                const char* group) {
  app.add_flag_callback(
         name, [variable] { ::setenv(variable, "on", 1); }, fmt::format("{} [{}]", help, variable))
      ->group(group);
}

}  // namespace

void add_launch_options(CLI::App& app, LaunchOptions& options) {
  const std::string group = "Layout";
  add_checked(app, "--nodes",
              "Nodes in the job, each with its own engine (default: one on each host)",
              [&](const std::string& text) { options.nodes = parse_count(text, 1, kMaxNodes); })
      ->type_name("N")
      ->take_last()
      ->group(group);
  app.add_option("--ranks-per-node", options.ranks_per_node,
                 "Ranks on each node, or a list such as 7,7,3 (default: the hosts' slots, or 1)")
      ->type_name("R")
      ->take_last()
      ->group(group);
  auto* node_rank = add_checked(app, "--node-rank", "Run only this node here, counted from 0",
                                [&](const std::string& text) {
                                  options.node_rank = parse_count(text, 0, 2 * kMaxNodes - 2);
                                });
  auto* rendezvous = app.add_option(
      "--rendezvous", options.rendezvous,
      "Where node 0 listens for the others. With --node-rank it needs LANDFALL_TOKEN");
  node_rank->type_name("I")->take_last()->group(group)->needs(rendezvous);
  rendezvous->type_name("HOST:PORT")->take_last()->group(group);
  add_host_options(app, options);
  add_checked(
      app, "--run-id",
      "Names this run. Only launchers with equal ids meet, and a lower COUNT gives way to a "
      "higher [LANDFALL_RUN_ID]",
      [&](const std::string& text) { options.run_id = parse_run_id(text); })
      ->type_name("NAME[.COUNT]")
      ->take_last()
      ->group(group);
  add_switch(app, "--different-commands", kDifferentCommandsVariable,
             "Let the launchers of this run have different programs or arguments. Give it to all",
             "Layout");
  add_setting_options(app);
}

void add_restart_options(CLI::App& app, RestartPolicy& policy) {
  const auto add = [&](const char* name, const char* type, const char* help, int& value, int most) {
    add_checked(app, name, help,
                [&value, most](const std::string& text) { value = parse_count(text, 0, most); })
        ->type_name(type)
        ->take_last()
        ->group("Restarts");
  };
  add("--max-restarts", "N",
      "After a failure start all ranks again, from their last checkpoint, up to N times "
      "without progress in between (default: 0)",
      policy.max_restarts, 1'000'000);
  add("--spare-nodes", "K",
      "Further launchers, with the next node ranks, that wait to replace a lost one (default: 0)",
      policy.spare_nodes, kMaxNodes - 1);
  add_checked(app, "--min-nodes",
              "With no spare left, go on with fewer nodes, down to M, and grow again when machines "
              "return. All arrays of a checkpoint need names (default: all of --nodes)",
              [&](const std::string& text) { policy.min_nodes = parse_count(text, 1, kMaxNodes); })
      ->type_name("M")
      ->take_last()
      ->group("Restarts");
  add_checked(
      app, "--step-timeout",
      "Restart a job in which no rank has finished a collective for so long (default: never)",
      [&policy](const std::string& text) {
        policy.step_timeout = parse_duration(text);
        // Engines tell of their steps a few times a second.
        if (policy.step_timeout < std::chrono::seconds(2))
          throw Error(Code::invalid_argument, "it must be 2s or more");
      })
      ->type_name("TIME")
      ->take_last()
      ->group("Restarts");
  app.add_flag("--predecessor-is-dead", policy.predecessor_is_dead,
               "Vouch that every launcher of this run that was started again is dead, and not just "
               "cut off or paused. If one is not, the job may run twice")
      ->group("Restarts");
  add_switch(app, "--no-checkpoint-dir", kNoFolderVariable,
             "With --node-rank: restart without --checkpoint-dir, and accept that the run begins "
             "afresh if all machines are lost",
             "Restarts");
}

void add_setting_options(CLI::App& app, const std::vector<std::string_view>& names) {
  for (const SettingSpec& spec : setting_specs()) {
    // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): it loses a std::function in CLI11.
    if (spec.option == nullptr) continue;
    if (names.empty() || std::ranges::count(names, spec.option) > 0) add_setting_option(app, spec);
  }
}

Launch make_launch(const LaunchOptions& options, std::vector<std::string> command) {
  if (has_empty_checkpoint_dir()) throw Error(Code::invalid_argument, kEmptyCheckpointDir);
  // A script may change its folder before it starts the program.
  if (const std::string folder = settings_from_environment().checkpoint_dir; !folder.empty())
    ::setenv("LANDFALL_CHECKPOINT_DIR", folder.c_str(), 1);
  const bool may_differ = is_on(kDifferentCommandsVariable);
  if (const auto& given = options.assignment)
    return {given->layout, given->seat, std::move(command), options.restarts, may_differ};
  std::optional<Seat> seat;
  if (options.node_rank) {
    seat = Seat{*options.node_rank, options.rendezvous, choose_run_id(options)};
    check_first_start(options);
  }
  return {JobLayout(options.nodes, options.ranks_per_node.value_or("1")), seat, std::move(command),
          options.restarts, may_differ};
}

}  // namespace landfall
