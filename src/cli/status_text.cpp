#include "cli/status_text.hpp"

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/format.hpp"
#include "status/finding.hpp"

namespace landfall {
namespace {

using Json = StatusJson;

constexpr std::size_t kMostNodes = 16;
constexpr std::size_t kMostWaits = 8;
constexpr std::size_t kMostHosts = 8;
constexpr double kLongWait = 1;

std::string text_in(const Json& object, const char* key) { return object.at(key); }
double number_in(const Json& object, const char* key) { return object.at(key); }

std::string format_ms(const Json& milliseconds) {
  return milliseconds.is_null() ? "-" : format_seconds(milliseconds.get<double>() / 1e3);
}

std::string format_age(double seconds) {
  const auto minutes = static_cast<long>(seconds / 60);
  if (minutes >= 60) return fmt::format("{} h {} min", minutes / 60, minutes % 60);
  return minutes >= 2 ? fmt::format("{} min", minutes) : fmt::format("{:.1f} s", seconds);
}

std::string format_rate(double bits) {
  if (bits >= 1e9) return fmt::format("{:.2f} Gbit/s", bits / 1e9);
  return fmt::format("{:.1f} Mbit/s", bits / 1e6);
}

/// "ranks 4-7 on n1, n2", or "rank 4 on n1 (process 1234)"
std::string name_ranks(const Json& job, const std::vector<int>& ranks) {
  std::set<std::string> all;
  for (const int rank : ranks)
    all.insert(text_in(job["nodes"].at(job["ranks"].at(rank)["node"].get<int>()), "host"));
  std::vector<std::string> hosts(all.begin(), all.end());
  if (hosts.size() > kMostHosts) hosts = {count_of(hosts.size(), "host")};
  const Json pid = ranks.size() == 1 ? job["ranks"][ranks[0]].value("pid", Json()) : Json();
  return fmt::format("{} on {}{}", name_all("rank", ranks), fmt::join(hosts, ", "),
                     pid.is_null() ? "" : fmt::format(" (process {})", pid.get<int>()));
}

void print_heading(const Json& job) {
  fmt::print("Job {}", text_in(job, job["name"].is_null() ? "id" : "name"));
  if (!job["run_id"].is_null()) fmt::print(" of run {}", text_in(job, "run_id"));
  fmt::print(": {}{} on {}, running for {}\n",
             job["program"].is_null() ? "" : text_in(job, "program") + ", ",
             count_of(job["ranks"].size(), "rank"), count_of(job["nodes"].size(), "node"),
             format_age(job["seconds"]));
  if (const Json& checkpoint = job["checkpoint"]; checkpoint.is_null()) {
    fmt::print("Last checkpoint: none\n");
  } else {
    fmt::print("Last checkpoint: step {}, {} ago\n", checkpoint["step"].get<std::uint64_t>(),
               format_age(checkpoint["seconds_ago"]));
  }
  if (const Json& spares = job["spares"]; !spares.is_null()) {
    const std::string names = spares["names"];
    fmt::print("Spares: {}{}. Restarts used: {} of {}\n", number_in(spares, "count"),
               names.empty() ? "" : " (" + names + ")", number_in(job["restarts"], "used"),
               number_in(job["restarts"], "most"));
  }
}

void print_steps(const Json& job) {
  fmt::print("\n{} so far, and {} a second in the last {}\n", count_of(job["steps"], "step"),
             number_in(job, "steps_per_second"), format_age(job["window_seconds"]));
  constexpr std::string_view kRow = "  {:<16}{:>10}{:>13}{:>13}\n";
  if (!job["operations"].empty()) fmt::print(kRow, "", "a second", "p50", "p99");
  for (const Json& row : job["operations"]) {
    fmt::print(kRow, text_in(row, "operation"), number_in(row, "steps_per_second"),
               format_ms(row["p50_ms"]), format_ms(row["p99_ms"]));
  }
}

/// A large job has no room for all. Those that are named as slow come first, then those that wait
/// least, since the others wait for them.
void print_nodes(const Json& job) {
  struct Row {
    int node;
    bool is_named;
    double waiting;
  };
  std::vector<Row> rows;
  for (const Json& node : job["nodes"]) {
    if (!node["answered"]) continue;
    Row row{node["node"], false, 1};
    for (const Json& cause : job["slow"]) row.is_named |= cause["node"] == row.node;
    for (const int rank : node["ranks"])
      row.waiting = std::min(row.waiting, number_in(job["ranks"].at(rank), "waiting"));
    rows.push_back(row);
  }
  std::ranges::sort(rows, {}, [](const Row& row) { return std::pair(!row.is_named, row.waiting); });
  const std::span shown = std::span(rows).first(std::min(rows.size(), kMostNodes));
  std::ranges::sort(shown, {}, &Row::node);

  std::size_t width = 4;
  for (const Row& row : shown)
    width = std::max(width, text_in(job["nodes"][row.node], "host").size());
  constexpr std::string_view kNode = "  {:>4}  {:<{}}{:>7}";
  constexpr std::string_view kCard = "  {:<10}{:>14}{:>14}{:>8}{:>12}\n";
  fmt::print("\n");
  fmt::print(kNode, "node", "host", width, "waits");
  fmt::print(kCard, "card", "sent", "received", "lost", "queue");
  for (const Row& row : shown) {
    const Json& node = job["nodes"][row.node];
    std::string front = fmt::format(kNode, row.node, text_in(node, "host"), width,
                                    fmt::format("{:.0f}%", 100 * row.waiting));
    for (const Json& card : node["cards"]) {
      const double loss = number_in(card, "lost") / std::max(number_in(card, "datagrams"), 1.0);
      fmt::print("{}", front);
      fmt::print(kCard, text_in(card, "card"), format_rate(card["sent_bits_per_second"]),
                 format_rate(card["received_bits_per_second"]), fmt::format("{:.2f}%", 100 * loss),
                 card["speed"] == 0 ? "down" : format_ms(card["queue_ms"]));
      front.assign(front.size(), ' ');
    }
  }
  if (shown.size() < rows.size())
    fmt::print("  {} more wait longer. --json lists all.\n", rows.size() - shown.size());
}

/// What a rank does in place of entering a step.
std::string describe_doing(const Json& job, const Json& rank) {
  const std::string state = rank["state"];
  if (state == "no_answer") return "no answer";
  if (state == "stopped") return "stopped by a signal or a debugger";
  if (state == "in_kernel") return "outside the library, held up in the kernel, as by a disk";
  if (state == "sleeping" || state == "running") return "outside the library, " + state;
  for (const Json& wait : job["waits"]) {
    if (std::binary_search(wait["entered"].begin(), wait["entered"].end(), rank["rank"])) {
      return fmt::format("{} in {} step {}", state, text_in(wait, "operation"),
                         wait["step"].get<std::uint64_t>());
    }
  }
  return state + " in the library";
}

void print_wait(const Json& job, const Json& wait) {
  std::vector<int> absent = wait["missing"];
  absent.insert(absent.end(), wait["unknown"].begin(), wait["unknown"].end());
  std::ranges::sort(absent);
  fmt::print("Waiting: {} step {} of {}, since {} ago, for {}.\n", text_in(wait, "operation"),
             wait["step"].get<std::uint64_t>(), count_of(wait["members"], "rank"),
             format_age(wait["seconds"]),
             absent.empty() ? "blocks or votes. All have entered" : name_all("rank", absent));
  std::map<std::string, std::vector<int>> by_doing;
  for (const int rank : absent)
    by_doing[describe_doing(job, job["ranks"].at(rank))].push_back(rank);
  for (const auto& [doing, ranks] : by_doing)
    fmt::print("  {}: {}\n", name_ranks(job, ranks), doing);
}

/// Returns whether there was any.
bool print_waits(const Json& job) {
  const Json& waits = job["waits"];
  std::set<int> in_steps;
  for (std::size_t index = 0; index < waits.size(); ++index) {
    if (index < kMostWaits) print_wait(job, waits[index]);
    for (const int rank : waits[index]["entered"]) in_steps.insert(rank);
  }
  if (waits.size() > kMostWaits)
    fmt::print("Waiting: {} more steps. --json lists all.\n", waits.size() - kMostWaits);
  std::vector<int> others;
  for (const Json& rank : job["ranks"]) {
    if (rank["state"] == "waiting" && rank["for_seconds"] > 2 * kLongWait &&
        !in_steps.contains(rank["rank"]))
      others.push_back(rank["rank"]);
  }
  if (!others.empty())
    fmt::print("Waiting: {}, in wait_until or another one-sided call.\n", name_ranks(job, others));
  return !waits.empty() || !others.empty();
}

/// Likewise.
bool print_silent_nodes(const Json& job) {
  std::map<std::string, std::vector<int>> by_host;
  for (const Json& node : job["nodes"]) {
    if (!node["answered"]) by_host[node["host"]].push_back(node["node"]);
  }
  std::vector<std::string> names;
  names.reserve(by_host.size());
  for (const auto& [host, nodes] : by_host)
    names.push_back(name_all("node", nodes) + " on " + host);
  if (!names.empty()) fmt::print("No answer: {}.\n", fmt::join(names, ", "));
  return !names.empty();
}

}  // namespace

void print_job(const StatusJson& job) {
  print_heading(job);
  print_steps(job);
  print_nodes(job);
  fmt::print("\n");
  if (!job["failure"].is_null()) return fmt::print("Failed: {}.\n", text_in(job, "failure"));
  bool has_trouble = print_silent_nodes(job);
  has_trouble |= print_waits(job);
  for (const Json& cause : job["slow"]) fmt::print("Slow: {}.\n", text_in(cause, "text"));
  if (!has_trouble && job["slow"].empty()) fmt::print("No rank, machine or link stands out.\n");
}

}  // namespace landfall
