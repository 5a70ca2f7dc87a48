#include "cli/summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <span>

#include "base/median.hpp"
#include "cli/trace.hpp"
#include "landfall/error.hpp"
#include "settings/units.hpp"
#include "status/causes.hpp"

namespace landfall {
namespace {

constexpr std::size_t kRows = 5;

using Part = Trace::Part;
using Step = Trace::Step;

double sum(const std::vector<double>& values) { return std::reduce(values.begin(), values.end()); }

std::string format_time(double microseconds) { return format_seconds(microseconds / 1e6); }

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
struct Delays {
  int who = 0;
  std::size_t steps = 0;       ///< That it shared with others.
  std::vector<double> delays;  ///< Behind the last of the others.
  std::vector<double> waits;   ///< The part of each delay for which all others were blocked.
  double by_chance = 0;        ///< In how many steps it would come last among equals.
};

/// Those that cost the most time come first. `group` gives the rank or node of a part.
template <class Group>
std::vector<Delays> find_lateness(const Trace& trace, Group group) {
  std::map<int, Delays> all;
  for (const Step& step : trace.steps) {
    std::map<int, double> entries;
    for (const Part& part : step.parts) {
      double& entry = entries.try_emplace(group(part), part.start).first->second;
      entry = std::max(entry, part.start);
    }
    if (entries.size() < 2) continue;
    const double chance = 1 / static_cast<double>(entries.size());
    for (const auto& [who, entry] : entries) {
      Delays& lateness = all.try_emplace(who, Delays{who, 0, {}, {}}).first->second;
      ++lateness.steps;
      lateness.by_chance += chance;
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
  std::vector<Delays> late;
  for (auto& [who, lateness] : all) {
    if (!lateness.delays.empty()) late.push_back(std::move(lateness));
  }
  std::ranges::sort(late, std::greater(), [](const Delays& each) {
    return std::pair(sum(each.waits), sum(each.delays));
  });
  return late;
}

Lateness sum_up(const Delays& of, int rank, int node) {
  return {rank,
          node,
          static_cast<double>(of.steps),
          static_cast<double>(of.delays.size()),
          of.by_chance,
          sum(of.waits) / 1e6};
}

template <class Name>
void print_lateness(std::string_view title, const std::vector<Delays>& late, Name name) {
  if (late.empty()) return;
  constexpr std::string_view kRow = "  {:<24}{:>14}{:>12}{:>12}\n";
  fmt::print("\n{} that came last\n", title);
  fmt::print(kRow, "", "steps", "median by", "in all");
  for (const Delays& each : std::span(late).first(std::min(late.size(), kRows))) {
    fmt::print(kRow, name(each.who), fmt::format("{} of {}", each.delays.size(), each.steps),
               format_time(median(each.delays)), format_time(sum(each.delays)));
  }
}

std::vector<Work> find_work(const Trace& trace) {
  std::map<int, Work> by_rank;
  for (const Step& step : trace.steps) {
    for (const Part& part : step.parts) {
      Work& work =
          by_rank.try_emplace(part.rank, Work{part.rank, trace.nodes.at(part.rank)}).first->second;
      ++work.steps;
      work.at_least = work.at_most += part.cpu / 1e6;
    }
  }
  std::vector<Work> all;
  all.reserve(by_rank.size());
  for (const auto& [rank, work] : by_rank) all.push_back(work);
  std::ranges::stable_sort(all, std::greater(), &Work::at_least);
  return all;
}

/// `all` is sorted.
void print_work(const Trace& trace, std::span<const Work> all) {
  const double usual = all[all.size() / 2].at_least;
  if (usual <= 0 || all.size() < 2) return;
  constexpr std::string_view kRow = "  {:<24}{:>14}{:>24}\n";
  fmt::print("\nRanks that computed longest{}\n",
             may_wait_elsewhere(trace.reports) ? ", or waited in MPI" : "");
  fmt::print(kRow, "", "CPU time", "above the median rank");
  for (const Work& work : all.first(std::min(all.size(), kRows))) {
    fmt::print(kRow, name_rank({}, work.rank, work.node), format_seconds(work.at_least),
               fmt::format("{:.0f}%", 100 * (work.at_least / usual - 1)));
  }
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

  const auto name_of_rank = [&](int rank) { return name_rank({}, rank, trace.nodes.at(rank)); };
  const auto name_of_node = [&](int node) { return name_host(trace.names, node); };
  const auto node_of = [&](const Part& part) { return trace.nodes.at(part.rank); };
  const auto late_ranks = find_lateness(trace, [](const Part& part) { return part.rank; });
  const auto late_nodes = find_lateness(trace, node_of);
  Evidence evidence{span / 1e6, trace.reports, trace.names};
  for (const Delays& rank : late_ranks)
    evidence.late_ranks.push_back(sum_up(rank, rank.who, trace.nodes.at(rank.who)));
  for (const Delays& node : late_nodes) evidence.late_nodes.push_back(sum_up(node, -1, node.who));
  evidence.work = find_work(trace);
  print_lateness("Ranks", late_ranks, name_of_rank);
  print_lateness("Nodes", late_nodes, name_of_node);
  print_work(trace, evidence.work);

  const std::vector<Finding> causes = find_causes(evidence);
  fmt::print("\n{}", causes.empty() ? "No rank or node stands out.\n" : "");
  for (const Finding& cause : causes) fmt::print("Slow: {}.\n", cause.text);
  return 0;
}

}  // namespace landfall
