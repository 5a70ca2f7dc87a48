#include "status/causes.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/median.hpp"
#include "status/slow_links.hpp"
#include "status/slow_machines.hpp"

namespace landfall {
namespace {

constexpr std::size_t kMostOfAKind = 5;
/// Fewer steps tell nothing about a habit.
constexpr double kFewestSteps = 10;
/// A smaller share of the run is not worth a user's attention.
constexpr double kNotableDelay = 0.02;
/// Of the steps, beyond those in which chance makes a rank last. Networks are not quite fair.
constexpr double kNotableShare = 1.0 / 6;
/// Equal work on the cores of one machine differs by a few percent.
constexpr double kNotableWork = 1.1;

/// One of two equals comes last in half of the steps, so most steps are not always enough.
bool is_habit(const Lateness& late) {
  if (late.steps < kFewestSteps || 2 * late.came_last <= late.steps) return false;
  const double variance = late.by_chance * (1 - late.by_chance / late.steps);
  return late.came_last - late.by_chance >=
         std::max(3 * std::sqrt(variance), kNotableShare * late.steps);
}

std::vector<Finding> find_late(const Evidence& evidence, std::vector<Lateness> all) {
  std::ranges::stable_sort(all, std::greater(), &Lateness::kept_waiting);
  std::vector<Finding> findings;
  for (const Lateness& late : all) {
    if (findings.size() == kMostOfAKind || late.kept_waiting < kNotableDelay * evidence.span) break;
    if (!is_habit(late)) continue;
    const bool is_node = late.rank < 0;
    const std::string text =
        fmt::format("{} came last in {:.0f} of {:.0f} steps, and kept all others waiting for {}",
                    is_node ? name_host(evidence.names, late.node)
                            : name_rank(evidence.names, late.rank, late.node),
                    late.came_last, late.steps, format_seconds(late.kept_waiting));
    findings.push_back(
        {is_node ? Finding::Kind::node : Finding::Kind::rank, late.node, text, late.rank});
  }
  return findings;
}

/// Where ranks share cores, the scheduler decides who comes last. Their own time still shows who
/// has more to do, or does it more slowly.
std::vector<Finding> find_busy(const Evidence& evidence) {
  std::vector<Work> all = evidence.work;
  std::vector<double> times(all.size());
  std::ranges::transform(all, times.begin(), &Work::at_most);
  const double usual = median(times);
  std::ranges::stable_sort(all, std::greater(), &Work::at_least);
  std::vector<Finding> findings;
  for (const Work& work : all) {
    if (findings.size() == kMostOfAKind || usual <= 0 ||
        work.at_least < std::max(kNotableWork * usual, kNotableDelay * evidence.span))
      break;
    if (work.steps < kFewestSteps) continue;
    const std::string text = fmt::format("{} computed {:.0f}% longer than the median rank",
                                         name_rank(evidence.names, work.rank, work.node),
                                         100 * (work.at_least / usual - 1));
    findings.push_back({Finding::Kind::rank, work.node, text, work.rank});
  }
  return findings;
}

}  // namespace

bool may_wait_elsewhere(std::span<const NodeReport> nodes) {
  return std::ranges::any_of(nodes, [](auto& node) { return node.head.may_wait_elsewhere != 0; });
}

std::vector<Finding> find_causes(const Evidence& evidence) {
  std::vector<Finding> findings = find_slow_links(evidence.nodes, evidence.names);
  // Whoever waits for what comes over a slow link is late for its next step.
  if (findings.empty()) findings = find_late(evidence, evidence.late_ranks);
  if (findings.empty()) findings = find_late(evidence, evidence.late_nodes);
  if (!may_wait_elsewhere(evidence.nodes))
    std::ranges::copy(find_busy(evidence), std::back_inserter(findings));

  // A slow machine's ranks are late, and its datagrams leave long after they are stamped.
  std::vector<Finding> machines = find_slow_machines(evidence.nodes, evidence.names);
  for (const Finding& machine : machines) {
    std::erase_if(findings, [&](const Finding& other) {
      return other.node == machine.node || other.peer == machine.node;
    });
  }
  std::ranges::move(findings, std::back_inserter(machines));
  return machines;
}

}  // namespace landfall
