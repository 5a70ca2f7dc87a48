#include "status/waits.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace landfall {
namespace {

constexpr float kLongWait = 1;
/// The windows of two nodes are not the same, and preparing a step counts as the rank's own work.
constexpr double kUncertainShare = 0.05;

/// Each of a node's ranks may be the last in some steps.
std::vector<Lateness> lateness_of(std::span<const NodeReport> nodes, double span) {
  std::vector<Lateness> all;
  std::vector<double> least_waiting;
  for (const NodeReport& node : nodes) {
    Lateness late{.node = node.head.node};
    double waiting = 1;
    for (const RankReport& rank : node.ranks) {
      late.came_last += rank.came_last;
      late.by_chance += rank.chances;
      late.steps =
          std::max<double>({late.steps, rank.shared_steps, late.came_last, late.by_chance});
      if (rank.polls == 0) waiting = std::min<double>(waiting, rank.waiting);
    }
    all.push_back(late);
    least_waiting.push_back(waiting);
  }
  if (all.size() < 2) return {};
  Lateness busiest = all[std::ranges::min_element(least_waiting) - least_waiting.begin()];
  std::ranges::sort(least_waiting);
  busiest.kept_waiting = (least_waiting[1] - least_waiting[0]) * span;
  return {busiest};
}

}  // namespace

std::vector<HeldStep> find_held_steps(std::span<const NodeReport> nodes) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, OpenStepReport> by_id;
  std::set<int> fully_known;
  for (const NodeReport& node : nodes) {
    for (const RankReport& rank : node.ranks) {
      if (rank.has_more_steps == 0) fully_known.insert(rank.rank);
    }
    for (const OpenStepReport& part : node.open_steps) {
      const auto [entry, is_new] = by_id.try_emplace({part.head.context, part.head.number}, part);
      if (is_new) continue;
      OpenStepReport& whole = entry->second;
      whole.head.age = std::max(whole.head.age, part.head.age);
      whole.head.all_entered |= part.head.all_entered;
      whole.entered.insert(whole.entered.end(), part.entered.begin(), part.entered.end());
      if (whole.members.empty()) whole.members = part.members;
    }
  }
  std::vector<HeldStep> steps;
  for (const auto& [id, open] : by_id) {
    if (open.head.age < kLongWait || open.members.empty()) continue;
    const std::set<int> entered(open.entered.begin(), open.entered.end());
    HeldStep step{open.head, open.members.size(), {}, {}, {}};
    for (const int rank : open.members) {
      if (open.head.all_entered != 0 || entered.contains(rank)) {
        step.entered.push_back(rank);
      } else {
        (fully_known.contains(rank) ? step.missing : step.unknown).push_back(rank);
      }
    }
    steps.push_back(std::move(step));
  }
  std::ranges::sort(steps, std::greater(), [](const HeldStep& step) { return step.head.age; });
  return steps;
}

Evidence evidence_of(const JobReport& job) {
  Evidence evidence{job.nodes.front().head.window, job.nodes, job.names};
  evidence.late_nodes = lateness_of(job.nodes, evidence.span);
  std::vector<double> waiting;
  for (const NodeReport& node : job.nodes) {
    for (const RankReport& rank : node.ranks) waiting.push_back(rank.waiting);
  }
  if (waiting.size() < 2) return evidence;
  std::ranges::sort(waiting);
  for (const NodeReport& node : job.nodes) {
    for (const RankReport& rank : node.ranks) {
      if (rank.polls != 0) continue;
      // Only the rank that waits least can have kept all others waiting.
      evidence.late_ranks.push_back({rank.rank, node.head.node, rank.shared_steps, rank.came_last,
                                     rank.chances, (waiting[1] - rank.waiting) * evidence.span});
      const double outside = 1 - rank.waiting;
      evidence.work.push_back({rank.rank, node.head.node, rank.steps,
                               (outside - rank.starved - kUncertainShare) * evidence.span,
                               outside * evidence.span});
    }
  }
  return evidence;
}

}  // namespace landfall
