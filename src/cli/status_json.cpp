#include "cli/status_json.hpp"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <system_error>

#include "shm/vote_header.hpp"
#include "status/waits.hpp"

namespace landfall {
namespace {

using Json = StatusJson;

double rounded(double value) { return std::stod(fmt::format("{:.4g}", value)); }

const char* name_operation(std::uint32_t operation) {
  return to_string(static_cast<Operation>(operation));
}

Json unless_empty(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json unless_negative(int number) { return number < 0 ? Json() : Json(number); }

/// Rates are those of the average rank, and times those of the slowest node.
void describe_steps(const JobReport& job, Json& into) {
  std::map<std::uint32_t, OperationReport> totals;
  std::uint64_t steps = 0;
  double ranks = 0;
  for (const NodeReport& node : job.nodes) {
    ranks += static_cast<double>(node.ranks.size());
    for (const RankReport& rank : node.ranks) steps = std::max(steps, rank.steps_in_all);
    for (const OperationReport& part : node.operations) {
      OperationReport& total = totals[part.operation];
      total.steps += part.steps / node.head.window;
      total.p50 = std::max(total.p50, part.p50);
      total.p99 = std::max(total.p99, part.p99);
    }
  }
  Json operations = Json::array();
  double rate = 0;
  for (const auto& [operation, total] : totals) {
    rate += total.steps / ranks;
    operations.push_back({{"operation", name_operation(operation)},
                          {"steps_per_second", rounded(total.steps / ranks)},
                          {"p50_ms", rounded(1e3 * total.p50)},
                          {"p99_ms", rounded(1e3 * total.p99)}});
  }
  into["steps"] = steps;
  into["steps_per_second"] = rounded(rate);
  into["operations"] = operations;
}

Json describe_link(const LinkReport& link) {
  return {
      {"sent_bits_per_second", rounded(8.0 * link.sent)},
      {"received_bits_per_second", rounded(8.0 * link.received)},
      {"datagrams", static_cast<std::uint64_t>(link.datagrams)},
      {"lost", static_cast<std::uint64_t>(link.lost)},
      {"queue_ms", !link.is_timed() ? Json() : Json(rounded(1e3 * link.wait))},
      {"speed", rounded(link.speed)},
      {"error", link.refusal == 0 ? Json() : Json(std::generic_category().message(link.refusal))}};
}

Json describe_cards(const NodeNames& names, std::span<const LinkReport> links) {
  Json cards = Json::array();
  for (std::size_t rail = 0; rail < names.cards.size(); ++rail)
    cards.push_back({{"card", names.cards[rail]}, {"address", names.addresses.at(rail)}});
  for (const LinkReport& link : links) {
    Json& card = cards.at(link.rail);
    if (link.is_card()) {
      card.update(describe_link(link));
      card["links"] = Json::array();
    } else {
      card["links"].emplace_back(Json{{"to_node", link.peer}}).update(describe_link(link));
    }
  }
  return cards;
}

const char* name_state(const RankReport& rank) {
  if (rank.thread_state == 'T' || rank.thread_state == 't') return "stopped";
  if (rank.is_waiting != 0) return "waiting";
  if (rank.polls != 0) return "polling";
  if (rank.thread_state == 'S') return "sleeping";
  return rank.thread_state == 'D' ? "in_kernel" : "running";
}

Json describe_rank(const RankReport& rank, int node) {
  return {{"rank", rank.rank},
          {"node", node},
          {"pid", rank.pid == 0 ? Json() : Json(rank.pid)},
          {"steps", rank.steps_in_all},
          {"state", name_state(rank)},
          {"for_seconds", rounded(rank.unchanged_for)},
          {"waiting", rounded(rank.waiting)},
          {"without_core", rounded(rank.starved)},
          {"came_last", rounded(rank.came_last / std::max(rank.shared_steps, 1.0F))}};
}

void describe_nodes(const JobReport& job, Json& into) {
  std::vector<const NodeReport*> reports(job.names.size());
  for (const NodeReport& report : job.nodes) reports.at(report.head.node) = &report;
  Json nodes = Json::array();
  Json ranks = Json::array();
  for (int node = 0; node < std::ssize(job.names); ++node) {
    const NodeNames& names = job.names[node];
    const NodeReport* report = reports[node];
    nodes.push_back({{"node", node},
                     {"host", names.host},
                     {"ranks", names.ranks},
                     {"answered", report != nullptr},
                     {"cards", describe_cards(names, {})}});
    if (report == nullptr) {
      for (const int rank : names.ranks)
        ranks[rank] = {{"rank", rank}, {"node", node}, {"state", "no_answer"}};
      continue;
    }
    nodes.back()["cards"] = describe_cards(names, report->links);
    for (const RankReport& rank : report->ranks) ranks[rank.rank] = describe_rank(rank, node);
  }
  into["nodes"] = std::move(nodes);
  into["ranks"] = std::move(ranks);
}

Json describe_waits(const JobReport& job) {
  Json waits = Json::array();
  for (const HeldStep& step : find_held_steps(job.nodes)) {
    waits.push_back({{"operation", name_operation(step.head.operation)},
                     {"step", step.head.number},
                     {"seconds", rounded(step.head.age)},
                     {"members", step.members},
                     {"entered", step.entered},
                     {"missing", step.missing},
                     {"unknown", step.unknown}});
  }
  return waits;
}

Json describe_causes(const JobReport& job) {
  constexpr std::array kKinds = {"machine", "card", "path", "network", "node", "rank"};
  Json causes = Json::array();
  for (const Finding& cause : find_causes(evidence_of(job))) {
    const NodeNames& names = job.names.at(cause.node);
    causes.push_back({{"kind", kKinds.at(static_cast<std::size_t>(cause.kind))},
                      {"node", cause.node},
                      {"host", names.host},
                      {"rank", unless_negative(cause.rank)},
                      {"card", cause.rail < 0 ? Json() : Json(names.cards.at(cause.rail))},
                      {"to_node", unless_negative(cause.peer)},
                      {"text", cause.text}});
  }
  return causes;
}

}  // namespace

StatusJson describe_job(const std::string& id, const JobReport& job) {
  const NodeReport::Head& head = job.nodes.at(0).head;
  Json all = {{"id", id},
              {"program", unless_empty(job.program)},
              {"name", unless_empty(job.name)},
              {"run_id", unless_empty(job.run)},
              {"seconds", rounded(job.head.age)},
              {"window_seconds", rounded(head.window)},
              {"asked_node", job.head.asked_node},
              {"failure", unless_empty(job.failure)},
              {"checkpoint", nullptr},
              {"restarts", nullptr},
              {"spares", nullptr}};
  if (head.checkpoint_age >= 0) {
    all["checkpoint"] = {{"step", head.checkpoint_step},
                         {"seconds_ago", rounded(head.checkpoint_age)}};
  }
  if (job.head.most_restarts != 0) {
    all["restarts"] = {{"used", job.head.restarts}, {"most", job.head.most_restarts}};
    all["spares"] = {{"count", job.head.spares}, {"names", job.spare_names}};
  }
  describe_steps(job, all);
  all["slow"] = describe_causes(job);
  all["waits"] = describe_waits(job);
  describe_nodes(job, all);
  return all;
}

}  // namespace landfall
