#include "play.hpp"

#include <numeric>

#include "matching.hpp"
#include "world.hpp"

namespace landfall::directed {
namespace {

sim::Scenario draw_scenario(sim::Dice& dice, int nodes) {
  const int ranks_a_node = dice.between(1, 2);
  sim::Scenario scenario = sim::draw_job(dice, nodes * ranks_a_node, nodes);
  // A team's positions are then in the order of its nodes.
  std::ranges::sort(scenario.node_of);
  scenario.beyond_4_gib = false;
  scenario.join_limit = 30s;
  scenario.longest_think = 30s;
  return scenario;
}

std::string describe(const Alarm& alarm) {
  if (alarm.cause) return "cause";
  if (alarm.state) {
    return fmt::format("summary {}, echo {}, {} of {} members hold {:x}{}", alarm.summary.serial,
                       alarm.summary.echo, alarm.state->holders.count(),
                       alarm.state->members.count(), alarm.state->digest,
                       alarm.summary.is_last != 0 ? ", settled" : "");
  }
  return fmt::format("{} steps, {} with their decisions", alarm.steps.size(),
                     std::ranges::count_if(alarm.steps, [](const Alarm::Step& step) {
                       return step.decision.has_value();
                     }));
}

}  // namespace

Play::Play(std::uint64_t seed, int least_nodes, int most_nodes)
    : Actor(sim::kUnharmed),
      dice(hash_of(seed)),
      scenario(draw_scenario(dice, dice.between(least_nodes, most_nodes))),
      // Where lanes drive a team of parts of nodes, its votes are the tellers'.
      program(scenario, dice.chance(0.4)),
      open_(scenario.ranks()),
      passed_(scenario.nodes) {}

Event& Play::when(std::string name, std::function<bool()> test) {
  events_.push_back({static_cast<int>(events_.size()) + 1, std::move(name), std::move(test)});
  return events_.back();
}

Event& Play::later(const Event& event, Duration time) {
  return when(fmt::format("{} ms after: {}", time / 1ms, event.name), [this, &event, time] {
    if (!event.has_happened()) return false;
    if (controls_.stage->now() >= event.at + time) return true;
    controls_.stage->run_by(*this, event.at + time);
    return false;
  });
}

Event& Play::passed(int step, int node) {
  return when(fmt::format("node {} passes call {}", node, step),
              [=, this] { return has_passed(step, node); });
}

Event& Play::all_passed(int step) {
  return when(fmt::format("all nodes pass call {}", step), [=, this, all = all_nodes()] {
    return std::ranges::all_of(all, [&](int node) { return has_passed(step, node); });
  });
}

Event& Play::halted(int node) {
  return when(fmt::format("node {} halts", node), [=, this] { return has_halted(node); });
}

Rule& Play::add(std::string name, Filter filter, Fate fate) {
  rules_.push_back({std::move(filter), fate});
  Rule& rule = rules_.back();
  rule.first = &when("the first of " + std::move(name), [&rule] { return rule.hits != 0; });
  return rule;
}

void Play::strike(sim::Fault fault) const {
  fault.rank = scenario.rank_on(fault.rank);
  controls_.strike(fault);
}

NodeList Play::first_nodes(int count) const {
  NodeList list(count);
  std::iota(list.begin(), list.end(), 0);
  return list;
}

bool Play::has_passed(int step, int node) const {
  return passed_[node].contains(program.script().calls[step].id);
}

/// A call that fails stays among the open ones.
void Play::note_returns() {
  for (int rank = 0; rank < scenario.ranks(); ++rank) {
    const std::set<StepId>& open = controls_.stage->open_calls[rank];
    if (open.size() == open_[rank].size()) continue;
    std::set<StepId>& passed = passed_[scenario.node_of[rank]];
    std::ranges::set_difference(open_[rank], open, std::inserter(passed, passed.end()));
    open_[rank] = open;
  }
}

void Play::on_moment() {
  note_returns();
  for (bool has_news = true; std::exchange(has_news, false);) {
    // NOLINTNEXTLINE(modernize-loop-convert): actions may add events.
    for (std::size_t index = 0; index < events_.size(); ++index) {
      Event& event = events_[index];
      if (event.has_happened() || !event.test()) continue;
      has_news = true;
      event.at = controls_.stage->now();
      controls_.stage->trace("EVENT " + event.name);
      for (const std::function<void()>& action : event.actions) action();
    }
  }
  for (Rule& rule : rules_) {
    if (rule.end != nullptr && rule.end->has_happened()) release(rule);
  }
}

void Play::release(Rule& rule) const {
  for (const auto& [since, send] : std::exchange(rule.held, {})) {
    controls_.stage->port_waits.push_back({since, controls_.stage->now()});
    send();
  }
}

Play::Fate Play::on_send(int from, int to, int thread, const Outgoing& datagram) {
  on_moment();
  Sent sent{.from = from,
            .to = to,
            .peer = datagram.peer,
            .kind = datagram.header.kind,
            .is_of_engine = thread == kControl,
            .bytes = datagram.payload.size()};
  Bytes payload = datagram.payload;
  const bool is_whole = (datagram.header.flags & kFragment) == 0;
  if (is_whole && sent.kind == Kind::message) sent.vote = take<VoteHeader>(payload);
  if (is_whole && sent.kind == Kind::alarm) sent.alarm = Alarm::read(payload, nodes());
  if (sent.alarm && controls_.stage->is_traced())
    controls_.stage->trace(fmt::format("  ALARM {} to {}: {}", from, to, describe(*sent.alarm)));
  for (Rule& rule : rules_) {
    if (rule.begin != nullptr && !rule.begin->has_happened()) continue;
    if (rule.end != nullptr && rule.end->has_happened()) continue;
    if (rule.hits == rule.most || !rule.matches(sent)) continue;
    ++rule.hits;
    rule.bytes += sent.bytes;
    holder_ = &rule;
    if (rule.fate != Fate::pass) return rule.fate;
  }
  return Fate::pass;
}

void Play::hold(std::function<void()> release) {
  holder_->held.emplace_back(controls_.stage->now(), std::move(release));
}

std::string Play::perform(bool traced) {
  const std::string violation = sim::simulate(scenario, traced, this).violation;
  const bool is_known = !known.empty() && begins_like(violation, "P4: " + known);
  std::string report = is_known ? "" : violation;
  for (const Event& event : events_) {
    if (!event.has_happened())
      report += fmt::format("{}this never happened: {}", report.empty() ? "" : "; ", event.name);
  }
  return report;
}

}  // namespace landfall::directed
