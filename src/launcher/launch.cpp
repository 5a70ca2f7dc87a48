#include "launcher/launch.hpp"

#include <fmt/format.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/clock.hpp"
#include "base/closed_streams.hpp"
#include "base/descriptor_limit.hpp"
#include "base/hash.hpp"
#include "base/mapping.hpp"
#include "base/shell.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "checkpoint/run_end.hpp"
#include "launcher/keeper.hpp"
#include "launcher/reject.hpp"
#include "launcher/rendezvous/guest.hpp"
#include "launcher/rendezvous/host.hpp"
#include "launcher/restart/restarter.hpp"
#include "launcher/run_marks.hpp"
#include "launcher/spawn.hpp"
#include "launcher/supervisor.hpp"
#include "settings/interface_choice.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

/// Removes the token from the environment, so that ranks do not inherit it.
std::optional<Meeting> take_meeting(const Launch& launch, const Settings& settings) {
  const auto token = environment_value(kTokenVariable);
  ::unsetenv(kTokenVariable);
  if (!launch.seat) return std::nullopt;
  // Anybody who can call a launcher can try guesses.
  constexpr std::size_t kShortestToken = 10;
  if (!token || token->size() < kShortestToken) {
    reject(
        "joining across machines needs the same secret of at least {} characters in "
        "LANDFALL_TOKEN on each. Make one with: head -c 24 /dev/urandom | base64",
        kShortestToken);
  }
  const Duration timeout = settings.startup_timeout;
  Meeting meeting{resolve_endpoint(launch.seat->rendezvous,
                                   launch.seat->node == 0 ? std::optional(timeout) : std::nullopt),
                  *token, launch.seat->run};
  if (!meeting.endpoint.is_local()) meeting.detours = Detours(settings.interface);
  if (launch.restarts.max_restarts > 0 &&
      ntohs(meeting.endpoint.address.port()) + launch.launchers() - 1 > UINT16_MAX) {
    reject(
        "--rendezvous: the {} launchers listen on a port each, from this one "
        "up, which would pass 65535",
        launch.launchers());
  }
  return meeting;
}

/// A launcher that cannot accept a call would only see that somebody did not join.
void check_descriptors(const Launch& launch) {
  constexpr int kForOtherUses = 16;
  if (!launch.seat) return;
  const int connections = launch.restarts.max_restarts > 0 ? 2 * launch.launchers()
                          : launch.seat->node == 0         ? launch.launchers()
                                                           : 1;
  if (std::cmp_less_equal(connections + kForOtherUses, soft_limit(RLIMIT_NOFILE))) return;
  throw Error(Code::startup, fmt::format("this launcher needs {} descriptors to meet the others{}",
                                         connections + kForOtherUses, limit_hint(EMFILE)));
}

std::unique_ptr<Rendezvous> open_rendezvous(const Party& party,
                                            const std::optional<Meeting>& meeting,
                                            EventLoop& loop) {
  if (party.node == 0) return std::make_unique<Host>(party, meeting, loop);
  return std::make_unique<Guest>(party, *meeting, loop);
}

}  // namespace

std::string Launch::describe() const {
  constexpr std::size_t kLongestShown = 200;
  std::string text = layout.describe();
  if (restarts.max_restarts > 0) {
    text += fmt::format(" --max-restarts {} --spare-nodes {}", restarts.max_restarts,
                        restarts.spare_nodes);
  }
  if (restarts.min_nodes != 0) text += fmt::format(" --min-nodes {}", restarts.min_nodes);
  if (commands_may_differ) return text + " --different-commands";
  std::string line;
  for (const std::string& word : command) line += " " + quote_for_shell(word);
  // An error shows this on one line.
  const std::string shown = line.substr(0, std::min(line.find('\n'), kLongestShown));
  return fmt::format("{} --{}{}", text, shown,
                     shown == line ? "" : fmt::format("... ({:x})", hash_text(line)));
}

void check_nodes(const Launch& launch) {
  const int nodes = launch.layout.nodes();
  const int spares = launch.restarts.spare_nodes;
  if (spares > 0 && launch.restarts.max_restarts == 0) {
    reject("--spare-nodes needs --max-restarts of 1 or more");
  }
  if (launch.restarts.step_timeout != Duration() && launch.restarts.max_restarts == 0) {
    reject("--step-timeout needs --max-restarts of 1 or more");
  }
  if (launch.restarts.predecessor_is_dead && (!launch.seat || launch.restarts.max_restarts == 0)) {
    reject("--predecessor-is-dead needs --node-rank, and --max-restarts of 1 or more");
  }
  if (spares >= nodes) {
    reject(
        "--spare-nodes is {}, but must be less than the {} of --nodes, or both "
        "sides of a network cut could run the job",
        spares, nodes);
  }
  const int least = launch.restarts.min_nodes;
  if (least != 0 && launch.restarts.max_restarts == 0)
    reject("--min-nodes needs --max-restarts of 1 or more");
  if (least > nodes) reject("--min-nodes is {}, but --nodes is only {}", least, nodes);
  if (least != 0 && 2 * least <= nodes + spares) {
    reject(
        "--min-nodes is {}, but must be at least {}: over half of the {} nodes{}, or both sides of "
        "a network cut would have enough",
        least, (nodes + spares) / 2 + 1, nodes + spares, spares > 0 ? " and spares" : "");
  }
  if (launch.seat && launch.seat->node >= nodes + spares) {
    reject("--node-rank is {}, but the nodes are numbered from 0 to {}", launch.seat->node,
           nodes + spares - 1);
  }
}

int run_job(const Launch& launch) {
  const std::vector<Fd> plugs = plug_closed_streams();
  check_nodes(launch);
  const Settings settings = settings_from_environment();
  if (!settings.interface.empty()) offer_interfaces(settings.interface, false);
  const std::optional<Meeting> meeting = take_meeting(launch, settings);
  if (has_line_finished(launch, settings)) return kFinishedBeforeStatus;
  ::setenv(kLineVariable, std::to_string(hash_line(launch, settings.job)).c_str(), 1);
  Spawner spawner(launch, settings);
  return run_in_keeper([&](KeeperSignals& signals) {
    // Node 0 holds a connection to each other node. Ranks keep the limit of the user.
    raise_descriptor_limit();
    check_descriptors(launch);
    // Never destroyed, since that would wait for a look-up that no name server answers.
    static EventLoop& loop = *new EventLoop;
    if (launch.restarts.max_restarts > 0) {
      return run_with_restarts(launch, settings, spawner, meeting, loop, signals);
    }
    const Time since = clock_now();
    const auto rendezvous = open_rendezvous(party_of(launch, settings), meeting, loop);
    return Supervisor(launch, settings, spawner, *rendezvous).run(loop, signals, since);
  });
}

}  // namespace landfall
