#include "cli/summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <span>

#include "cli/trace.hpp"
#include "landfall/error.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr std::size_t kRows = 5;
/// Fewer steps tell nothing about a habit.
constexpr std::size_t kFewestSteps = 10;
/// A smaller share of the run is not worth a user's attention.
constexpr double kNotableDelay = 0.02;
/// Of the steps, beyond those in which chance makes a rank last. Networks are not quite fair.
constexpr double kNotableShare = 1.0 / 6;
/// Equal work on the cores of one machine differs by a few percent.
constexpr double kNotableWork = 1.1;

using Part = Trace::Part;
using Step = Trace::Step;

double sum(const std::vector<double>& values) { return std::reduce(values.begin(), values.end()); }

std::string format_time(double microseconds) {
  if (microseconds >= 1e6) return fmt::format("{:.2f} s", microseconds / 1e6);
  return fmt::format("{:.3f} ms", microseconds / 1e3);
}

std::string count_of(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

/// From the first step's first entry to the last step's last end.
double span_of(const Trace& trace) {
  double first = trace.steps.front().parts.front().start;
  double last = first;
  for (const Step& step : trace.steps) {
    for (const Part& part : step.parts) {
      first = std::min(first, part.start);
      last = std::max(last, part.end());
    }
  }
  return std::max(last - first, 1.0);
}

/// For the average rank. Steps that overlap count once.
double time_in_steps(const Trace& trace) {
  std::map<int, std::vector<std::pair<double, double>>> intervals;
  for (const Step& step : trace.steps) {
    for (const Part& part : step.parts) intervals[part.rank].emplace_back(part.start, part.end());
  }
  double total = 0;
  for (auto& [rank, mine] : intervals) {
    std::ranges::sort(mine);
    for (double reached = mine.front().first; const auto& [start, end] : mine) {
      total += std::max(0.0, end - std::max(start, reached));
      reached = std::max(reached, end);
    }
  }
  return total / static_cast<double>(intervals.size());
}

void print_missing(const Trace& trace) {
  std::vector<int> missing;
  for (int rank = 0; rank < trace.ranks; ++rank) {
    if (!trace.nodes.contains(rank)) missing.push_back(rank);
  }
  if (!missing.empty()) fmt::print("These files hold no steps of {}.\n", name_all("rank", missing));
}

void print_time(const Trace& trace, double span) {
  struct Totals {
    std::size_t steps = 0;
    double parts = 0;
    Part phases;
  };
  std::map<std::string, Totals> by_operation;
  for (const Step& step : trace.steps) {
    Totals& totals = by_operation[step.operation];
    ++totals.steps;
    for (const Part& part : step.parts) {
      ++totals.parts;
      totals.phases.ready += part.ready;
      totals.phases.transfer += part.transfer;
      totals.phases.commit += part.commit;
    }
  }
  std::vector<std::pair<std::string, Totals>> rows(by_operation.begin(), by_operation.end());
  std::ranges::sort(rows, std::greater(), [](const auto& row) { return row.second.phases.end(); });

  constexpr std::string_view kRow = "  {:<16}{:>7}{:>8}{:>12}{:>12}{:>12}\n";
  const auto share = [&](double time) { return fmt::format("{:.1f}%", 100 * time / span); };
  fmt::print("\nWhere the average rank's time went\n");
  fmt::print(kRow, "", "share", "steps", "ready", "transfer", "commit");
  fmt::print("  {:<16}{:>7}\n", "outside steps", share(span - time_in_steps(trace)));
  for (const auto& [operation, totals] : rows) {
    const Part& all = totals.phases;
    fmt::print(kRow, operation, share(all.end() / static_cast<double>(trace.nodes.size())),
               totals.steps, format_time(all.ready / totals.parts),
               format_time(all.transfer / totals.parts), format_time(all.commit / totals.parts));
  }
}

/// The steps that one rank or node entered last.
struct Lateness {
  int who = 0;
  std::size_t steps = 0;       ///< That it shared with others.
  std::vector<double> delays;  ///< Behind the last of the others.
  std::vector<double> waits;   ///< The part of each delay for which all others were blocked.

  double by_chance = 0;  ///< In how many steps it would come last among equals.
  double variance = 0;   ///< Of that number.

  /// One of two equals comes last in half of the steps, so most steps are not always enough.
  bool is_habit() const {
    const double excess = static_cast<double>(delays.size()) - by_chance;
    return steps >= kFewestSteps && 2 * delays.size() > steps &&
           excess >= std::max(3 * std::sqrt(variance), kNotableShare * static_cast<double>(steps));
  }
};

/// Those that cost the most time come first. `group` gives the rank or node of a part.
template <class Group>
std::vector<Lateness> find_lateness(const Trace& trace, Group group) {
  std::map<int, Lateness> all;
  for (const Step& step : trace.steps) {
    std::map<int, double> entries;
    for (const Part& part : step.parts) {
      double& entry = entries.try_emplace(group(part), part.start).first->second;
      entry = std::max(entry, part.start);
    }
    if (entries.size() < 2) continue;
    const double chance = 1 / static_cast<double>(entries.size());
    for (const auto& [who, entry] : entries) {
      Lateness& lateness = all.try_emplace(who, Lateness{who, 0, {}, {}}).first->second;
      ++lateness.steps;
      lateness.by_chance += chance;
      lateness.variance += chance * (1 - chance);
    }
    const auto latest = [&] {
      return std::ranges::max_element(entries, {}, &std::pair<const int, double>::second);
    };
    const auto last = entries.extract(latest());
    double wait = all[last.key()].delays.emplace_back(last.mapped() - latest()->second);
    for (const Part& part : step.parts) {
      if (group(part) != last.key()) wait = std::min(wait, part.wait);
    }
    all[last.key()].waits.push_back(wait);
  }
  std::vector<Lateness> late;
  for (auto& [who, lateness] : all) {
    if (!lateness.delays.empty()) late.push_back(std::move(lateness));
  }
  std::ranges::sort(late, std::greater(), [](const Lateness& each) {
    return std::pair(sum(each.waits), sum(each.delays));
  });
  return late;
}

/// Returns what to say of those that are late in most steps.
template <class Name>
std::vector<std::string> print_lateness(std::string_view title, const std::vector<Lateness>& late,
                                        double span, Name name) {
  if (late.empty()) return {};
  constexpr std::string_view kRow = "  {:<24}{:>14}{:>12}{:>12}\n";
  fmt::print("\n{} that came last\n", title);
  fmt::print(kRow, "", "steps", "median by", "in all");
  std::vector<std::string> findings;
  for (const Lateness& each : std::span(late).first(std::min(late.size(), kRows))) {
    const std::string steps = fmt::format("{} of {}", each.delays.size(), each.steps);
    fmt::print(kRow, name(each.who), steps, format_time(median(each.delays)),
               format_time(sum(each.delays)));
    if (!each.is_habit() || sum(each.waits) < kNotableDelay * span) continue;
    findings.push_back(fmt::format("{} came last in {} steps, and kept all others waiting for {}",
                                   name(each.who), steps, format_time(sum(each.waits))));
  }
  return findings;
}

/// Where ranks share cores, the scheduler decides who comes last. Their CPU time still shows who
/// has more to do, or does it more slowly.
template <class Name>
std::vector<std::string> print_work(const Trace& trace, double span, Name name) {
  std::map<int, std::vector<double>> by_rank;
  for (const Step& step : trace.steps) {
    for (const Part& part : step.parts) by_rank[part.rank].push_back(part.cpu);
  }
  std::vector<std::pair<double, int>> rows;
  std::vector<double> totals;
  rows.reserve(by_rank.size());
  for (const auto& [rank, times] : by_rank)
    rows.emplace_back(totals.emplace_back(sum(times)), rank);
  const double usual = median(totals);
  if (usual <= 0 || rows.size() < 2) return {};
  std::ranges::sort(rows, std::greater());

  constexpr std::string_view kRow = "  {:<24}{:>14}{:>24}\n";
  fmt::print("\nRanks that computed longest\n");
  fmt::print(kRow, "", "CPU time", "above the median rank");
  std::vector<std::string> findings;
  for (const auto& [time, rank] : std::span(rows).first(std::min(rows.size(), kRows))) {
    const std::string excess = fmt::format("{:.0f}%", 100 * (time / usual - 1));
    fmt::print(kRow, name(rank), format_time(time), excess);
    if (by_rank[rank].size() < kFewestSteps || time < kNotableWork * usual ||
        time < kNotableDelay * span)
      continue;
    findings.push_back(
        fmt::format("{} computed {} longer than the median rank", name(rank), excess));
  }
  return findings;
}

}  // namespace

int run_summary(const std::vector<std::string>& timelines) {
  Trace trace = read_timelines(timelines);
  // They only show how long processes take to start and to finish.
  std::erase_if(trace.steps, [](const Step& step) {
    return step.operation == "join" || step.operation == "leave";
  });
  if (trace.steps.empty()) throw Error(Code::invalid_argument, "the timeline holds no steps");

  std::set<int> nodes;
  for (const auto& [rank, node] : trace.nodes) nodes.insert(node);
  const double span = span_of(trace);
  fmt::print("{} on {}, {} in {}\n", count_of(trace.nodes.size(), "rank"),
             count_of(nodes.size(), "node"), count_of(trace.steps.size(), "step"),
             format_time(span));
  print_missing(trace);
  print_time(trace, span);

  const auto name_rank = [&](int rank) {
    return fmt::format("rank {} (node {})", rank, trace.nodes.at(rank));
  };
  const auto name_node = [](int node) { return fmt::format("node {}", node); };
  const auto node_of = [&](const Part& part) { return trace.nodes.at(part.rank); };
  const auto late_ranks = find_lateness(trace, [](const Part& part) { return part.rank; });
  std::vector<std::string> findings = print_lateness("Ranks", late_ranks, span, name_rank);
  const auto late_nodes = print_lateness("Nodes", find_lateness(trace, node_of), span, name_node);
  if (findings.empty()) findings = late_nodes;
  std::ranges::copy(print_work(trace, span, name_rank), std::back_inserter(findings));

  fmt::print("\n{}", findings.empty() ? "No rank or node stands out.\n" : "");
  for (const std::string& finding : findings) fmt::print("Slow: {}.\n", finding);
  return 0;
}

}  // namespace landfall
