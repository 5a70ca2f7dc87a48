#include "status/slow_machines.hpp"

#include <fmt/format.h>

#include "base/median.hpp"

namespace landfall {
namespace {

/// Sound machines of one kind differ by less, even with turbo clocks.
constexpr double kNotableFactor = 1.5;
/// A rank that loses less of its time is not worth a word, however short its work.
constexpr double kNotableLoss = 0.2;
/// A job that uses so much of its cores keeps them from itself.
constexpr double kFullUse = 0.8;
/// Keeps the factor finite.
constexpr double kMostFrozen = 0.95;

/// What the job's machines are like.
struct Usual {
  double cores_per_rank = 1;
  double stretch = 1;  ///< By what the waits for a core multiply a rank's time.
  double frozen = 0;
  double loop_time = 0;
};

struct Slowdown {
  double factor = 1;
  std::string cause;
};

double stretch_of(const NodeReport& node) {
  double running = 0;
  double starved = 0;
  for (const RankReport& rank : node.ranks) {
    running += rank.running;
    starved += rank.starved;
  }
  return running > 0 ? 1 + starved / running : 1;
}

Usual usual_of(std::span<const NodeReport> nodes) {
  const auto middle = [&](auto measure) {
    std::vector<double> values(nodes.size());
    std::ranges::transform(nodes, values.begin(), measure);
    return median(values);
  };
  // Of two machines, the better one is the usual one.
  return {-middle([](const NodeReport& node) { return -node.head.cores_per_rank; }),
          middle(stretch_of), middle([](const NodeReport& node) { return node.head.frozen; }),
          middle([](const NodeReport& node) { return node.head.loop_time; })};
}

Slowdown lack_of_cores(const NodeReport& node, const Usual& usual) {
  double used = node.head.engine_cores;
  for (const RankReport& rank : node.ranks) used += rank.cores;
  Slowdown worst;
  if (used >= kFullUse * usual.cores_per_rank * static_cast<double>(node.ranks.size()))
    return worst;
  const double due_stretch = std::max(usual.stretch, 1 / usual.cores_per_rank);
  for (const RankReport& rank : node.ranks) {
    // What the rank's other threads take from this one is not the machine's fault.
    const auto got =
        std::max<double>({rank.running, rank.cores / std::max(usual.cores_per_rank, 1.0), 0.01});
    const double wanted = rank.running + rank.starved;
    const double due = got * due_stretch;
    if (wanted - due < kNotableLoss || wanted / due <= worst.factor) continue;
    worst = {wanted / due,
             fmt::format("other processes or a quota keep rank {} from a core for {:.0f}% of the "
                         "time",
                         rank.rank, 100 * rank.starved)};
  }
  return worst;
}

Slowdown slowdown_of(const NodeReport& node, const Usual& usual) {
  const NodeReport::Head& head = node.head;
  const Slowdown pauses{(1 - usual.frozen) / (1 - std::min<double>(head.frozen, kMostFrozen)),
                        fmt::format("it stands still for {:.0f}% of the time", 100 * head.frozen)};
  const Slowdown clock{usual.loop_time > 0 ? head.loop_time / usual.loop_time : 1,
                       "its processor takes so much longer over a fixed loop"};
  return std::ranges::max({lack_of_cores(node, usual), pauses, clock}, {}, &Slowdown::factor);
}

}  // namespace

std::vector<Finding> find_slow_machines(std::span<const NodeReport> nodes,
                                        std::span<const NodeNames> names) {
  Usual usual = usual_of(nodes);
  // Nodes on the same cores differ only by the scheduler's luck.
  const auto is_alike = [&](auto& node) { return node.head.cores_id == nodes[0].head.cores_id; };
  if (std::ranges::all_of(nodes, is_alike)) usual.cores_per_rank = usual.loop_time = 0;
  std::vector<Finding> findings;
  for (const NodeReport& node : nodes) {
    const auto [factor, cause] = slowdown_of(node, usual);
    if (factor < kNotableFactor) continue;
    findings.push_back({Finding::Kind::machine, node.head.node,
                        fmt::format("{} is {:.1f} times slower than the others: {}",
                                    name_host(names, node.head.node), factor, cause)});
  }
  return findings;
}

bool may_be_slow_machine(const NodeReport& node, double usual_loop_time) {
  constexpr double kAmpleCores = 1e6;
  return slowdown_of(node, {.cores_per_rank = kAmpleCores, .loop_time = usual_loop_time}).factor >=
         kNotableFactor;
}

}  // namespace landfall
