#include "cli/host_options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <span>

#include "base/log.hpp"
#include "launcher/hosts/slurm.hpp"
#include "settings/checked_option.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

/// The nodes that the user has asked for, by their number or by a list of their ranks.
std::optional<int> given_nodes(const LaunchOptions& options) {
  const auto commas = std::ranges::count(options.ranks_per_node.value_or(""), ',');
  return options.nodes || commas == 0 ? options.nodes : static_cast<int>(commas) + 1;
}

/// Empty if the job stays on this machine.
HostList hosts_of(const SlurmAllocation& allocation, LaunchOptions& options) {
  const auto count = std::ssize(allocation.hosts);
  const auto nodes = given_nodes(options);
  const auto wanted = nodes ? *nodes + options.restarts.spare_nodes : count;
  if (nodes) {
    options.ranks_per_node = options.ranks_per_node.value_or("1");
  } else if (count > 1 || (!options.ranks_per_node && allocation.hosts.at(0).slots != 1)) {
    log_line("the layout is that of the Slurm allocation, since --nodes is not given");
  }
  if (wanted > count && count > 1) {
    log_line(
        "all nodes run on this machine, since the Slurm allocation has only {} of the {} needed",
        count, wanted);
  }
  if (wanted > count) return {};
  if (wanted == 1 && allocation.has_this_machine && options.launch_with.empty())
    return {{"localhost", allocation.hosts.front().slots}};
  return allocation.hosts;
}

/// Takes as many hosts as the job needs, from the front.
std::vector<std::string> lay_out(const HostList& hosts, LaunchOptions& options) {
  const int spares = options.restarts.spare_nodes;
  const int listed = static_cast<int>(hosts.size());
  const int nodes = given_nodes(options).value_or(std::max(listed - spares, 1));
  if (nodes + spares > listed) {
    throw Error(Code::invalid_argument,
                fmt::format("the job needs {} hosts, one for each node{}, but the list has {}",
                            nodes + spares, spares > 0 ? " and spare" : "", listed));
  }
  std::vector<std::string> names;
  std::vector<int> slots;
  for (const ListedHost& host : std::span(hosts).first(nodes + spares)) {
    names.push_back(host.name);
    slots.push_back(host.slots);
  }
  slots.resize(nodes);
  options.nodes = nodes;
  if (!options.ranks_per_node) options.ranks_per_node = fmt::format("{}", fmt::join(slots, ","));
  return names;
}

std::optional<HostPlan> stay_here(const LaunchOptions& options) {
  if (!options.launch_with.empty())
    throw Error(Code::invalid_argument, "--launch-with requires --hosts or --hostfile");
  if (!options.rendezvous.empty())
    throw Error(Code::invalid_argument, "--rendezvous requires --node-rank, --hosts or --hostfile");
  return std::nullopt;
}

}  // namespace

void add_host_options(CLI::App& app, LaunchOptions& options) {
  const auto add = [&](const char* name, const char* type, const char* help,
                       const std::function<void(const std::string&)>& take) {
    return add_checked(app, name, help, take)
        ->type_name(type)
        ->group("Layout")
        ->excludes("--node-rank");
  };
  const auto take = [&options](HostList hosts, const std::string& text) {
    if (hosts.empty()) throw Error(Code::invalid_argument, fmt::format("'{}' names no host", text));
    options.hosts = std::move(hosts);
  };
  add("--hosts", "LIST",
      "Run a node on each of these machines, such as a,b,c or n[01-64]:16 (default: those of the "
      "Slurm allocation, or this one)",
      [take](const std::string& text) { take(parse_hosts(text), text); });
  add("--hostfile", "FILE", "The same from a file, with lines such as `a`, `a:16` or `a slots=16`",
      [take, &options](const std::string& path) {
        if (options.assignment) return;  // The file may be only on the command's machine.
        take(read_hostfile(path), path);
        options.has_hostfile = true;
      })
      ->excludes("--hosts");
  add("--launch-with", "COMMAND",
      "Reaches a host, as in COMMAND HOST PROGRAM (default: ssh, or srun in a Slurm allocation)",
      [&options](const std::string& text) {
        const std::size_t start = text.find_first_not_of(" \t\n");
        if (start == std::string::npos) throw Error(Code::invalid_argument, "it is empty");
        options.launch_with = text.substr(start, text.find_last_not_of(" \t\n") + 1 - start);
      })
      ->take_last();
}

std::optional<HostPlan> plan_hosts(LaunchOptions& options) {
  if (options.node_rank || options.assignment) return std::nullopt;
  HostList hosts = options.hosts;
  // A file repeats a host for each rank, unless the job has too many nodes for that reading.
  if (const HostList merged = merge_repeats(hosts);
      options.has_hostfile &&
      given_nodes(options).value_or(1) + options.restarts.spare_nodes <= std::ssize(merged)) {
    hosts = merged;
  }
  if (const auto allocation = hosts.empty() ? find_allocation() : std::nullopt)
    hosts = hosts_of(*allocation, options);
  if (hosts.empty()) return stay_here(options);
  if (hosts.size() == 1 && hosts.front().name == "localhost" && options.launch_with.empty()) {
    options.ranks_per_node = options.ranks_per_node.value_or(std::to_string(hosts.front().slots));
    return std::nullopt;
  }
  const auto own_words = std::span(options.words.begin(), std::ranges::find(options.words, "--"));
  if (hosts.size() > 1 && environment_value("LANDFALL_FAILURE_DOMAIN") &&
      std::ranges::any_of(own_words, [](const std::string& word) {
        return word.starts_with("--failure-domain");
      })) {
    throw Error(Code::invalid_argument,
                "--failure-domain would put all hosts in one domain; let each host's login set "
                "LANDFALL_FAILURE_DOMAIN, as in /etc/environment");
  }
  const bool uses_srun = options.launch_with.empty() && is_in_allocation();
  const char* const usual = uses_srun ? kSrunOnOneHost : "ssh";
  return HostPlan{.hosts = lay_out(hosts, options),
                  .launch_with = options.launch_with.empty() ? usual : options.launch_with,
                  .passes_environment = !uses_srun,
                  .skips_localhost = options.launch_with.empty(),
                  .rendezvous = options.rendezvous,
                  .run_id = options.run_id ? options.run_id : run_id_from_environment(),
                  .words = options.words};
}

}  // namespace landfall
