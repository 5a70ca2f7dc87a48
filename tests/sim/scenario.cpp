#include "scenario.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace landfall::sim {
namespace {

std::vector<int> draw_placement(Dice& dice, int ranks, int nodes) {
  enum Style { blocks, round_robin, scattered };
  const Style style = dice.one_of({blocks, round_robin, scattered});
  std::vector<int> node_of(ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    node_of[rank] = style == blocks ? rank * nodes / ranks : rank % nodes;
    if (style == scattered && rank >= nodes) node_of[rank] = dice.between(0, nodes - 1);
  }
  if (style == scattered) dice.shuffle(node_of);
  return node_of;
}

/// Where a counter starts: at `least`, or up to `margin` below a width that it might be cut to.
std::uint64_t draw_start(Dice& dice, std::uint64_t least, std::uint64_t margin) {
  const int bits = dice.one_of({0, 16, 31, 32});
  return bits == 0 ? least : (std::uint64_t{1} << bits) - dice.scale(margin);
}

}  // namespace

bool Fault::stops(int a_rank, const std::vector<int>& node_of) const {
  if (type == Type::crash_node || type == Type::pause_node) return node_of[a_rank] == node_of[rank];
  return hits_only_rank() && a_rank == rank;
}

bool Fault::drops(int from, int to, bool is_large, const std::vector<int>& node_of) const {
  const int victim = node_of[rank];
  const bool outward = from == victim && to == other;
  switch (type) {
    case Type::cut_node:
      return from == victim || to == victim;
    case Type::cut_outbound:
      return from == victim;
    case Type::cut_inbound:
      return to == victim;
    case Type::cut_link:
      return outward || (to == victim && from == other);
    case Type::cut_link_one_way:
      return outward;
    case Type::drop_large:
      return outward && is_large;
    default:
      return false;
  }
}

int Scenario::rank_on(int node) const {
  return static_cast<int>(std::ranges::find(node_of, node) - node_of.begin());
}

Duration Scenario::time_to_be_heard() const {
  const bool loses = weather.loss != 0 || weather.corrupt != 0 || profile.corrupt != 0;
  return (loses ? 150ms : 50ms) + 4 * (weather.delay + weather.jitter);
}

Scenario draw_job(Dice& dice, int ranks, int nodes) {
  Scenario scenario;
  scenario.script_seed = dice.next();
  scenario.timing_seed = dice.next();
  scenario.nodes = nodes;
  scenario.node_of = draw_placement(dice, ranks, nodes);
  scenario.lanes = dice.one_of({1, 1, 2, 3, 4, 16});
  scenario.lanes = std::min(scenario.lanes, (ranks + nodes - 1) / nodes);
  scenario.radix = dice.one_of({2, 2, 3, 4, 8, 16});
  scenario.mtu = dice.one_of({1280, 1500, 1500, 9000, 65535});
  scenario.credit_bytes = dice.one_of({4 << 10, 32 << 10, 160 << 10, 1 << 20, 6 << 20});
  scenario.first_number = draw_start(dice, 0, 64);
  scenario.first_step = draw_start(dice, 1, 3);
  scenario.first_microsecond = draw_start(dice, 0, 20'000);
  scenario.beyond_4_gib = ranks <= 16 && dice.chance(0.25);
  scenario.rounds = dice.between(3, 10);
  scenario.call_bytes = dice.chance(0.03) ? 4 << 20 : dice.one_of({4 << 10, 64 << 10, 400 << 10});
  scenario.longest_think = dice.one_of<Duration>({100us, 5ms, 5ms, 50ms});
  scenario.weather.delay = dice.one_of<Duration>({5us, 20us, 250us, 2ms});
  return scenario;
}

void draw_weather(Dice& dice, Scenario& scenario) {
  Weather& weather = scenario.weather;
  if (dice.chance(0.03)) weather.delay = 20ms;
  weather.jitter = dice.one_of<Duration>({0us, 200us, 3ms, 30ms});
  weather.reorder = dice.one_of({0.01, 0.2, 1.0});
  weather.loss = dice.one_of({0.0, 0.001, 0.01, 0.03, 0.1});
  weather.duplicate = dice.one_of({0.0, 0.01, 0.2});
  weather.corrupt = dice.one_of({0.0, 0.0, 0.001, 0.02});
  weather.stall = dice.one_of({0.0, 0.01, 0.1});
  weather.queue_bytes = dice.one_of({0, 0, 0, 24 << 10, 100 << 10});
  if (dice.chance(0.1)) {
    scenario.profile = {.jitter = 200us, .reorder = 0.1, .duplicate = 0.01, .corrupt = 0.001};
    scenario.profile.rate = dice.one_of({0, 200'000'000});
  }
}

Fault::Type draw_fault_type(Dice& dice, Fault::Type least) {
  return static_cast<Fault::Type>(dice.between(static_cast<int>(least), Fault::kTypes - 1));
}

Fault draw_fault(Dice& dice, const Scenario& scenario, Fault::Type type) {
  Fault fault{.type = type, .rank = dice.between(0, scenario.ranks() - 1)};
  const int distance = 1 + static_cast<int>(dice.below(scenario.nodes - 1));
  fault.other = (scenario.node_of[fault.rank] + distance) % scenario.nodes;
  // One that ends near the silence limit races with the alarm and with the verdict.
  if (type >= Fault::Type::pause_rank && dice.chance(0.6)) {
    fault.length = dice.chance(0.7) ? 2700ms + dice.up_to(1300ms) : 4s + dice.up_to(4s);
  }
  fault.armed_by = dice.between(0, scenario.rounds);
  fault.moment = dice.scale(200) - 1;
  return fault;
}

std::string describe(const Fault& fault) {
  static constexpr std::array<const char*, Fault::kTypes> kNames = {
      "crash_rank",   "abort_rank",       "crash_engine", "crash_node",   "pause_rank",
      "pause_engine", "pause_node",       "cut_node",     "cut_outbound", "cut_inbound",
      "cut_link",     "cut_link_one_way", "drop_large"};
  const std::string when =
      fault.after != Duration{} ? fmt::format("{} ms after the last", fault.after / 1ms)
      : fault.armed_by == Fault::kAlarm
          ? fmt::format("{} moments after the alarm", fault.moment)
          : fmt::format("{} moments after call {}", fault.moment, fault.armed_by);
  return fmt::format("{} at rank {}{} for {}, {}",
                     fault.only_lane ? "pause_lane" : kNames[static_cast<int>(fault.type)],
                     fault.rank,
                     fault.is_partial() ? fmt::format(" towards node {}", fault.other) : "",
                     std::chrono::duration_cast<std::chrono::milliseconds>(fault.length), when);
}

std::string describe(const Scenario& scenario) {
  const Weather& weather = scenario.weather;
  std::string text = fmt::format(
      "{} ranks on {} nodes, {} lanes, radix {}, MTU {}, credit {}, queues {}, calls of {} bytes; "
      "delay {} us, jitter {} us on {}, loss {}, duplicate {}, corrupt {}, stall {}, rate {}",
      scenario.ranks(), scenario.nodes, scenario.lanes, scenario.radix, scenario.mtu,
      scenario.credit_bytes, weather.queue_bytes, scenario.call_bytes, weather.delay / 1us,
      weather.jitter / 1us, weather.reorder, weather.loss, weather.duplicate, weather.corrupt,
      weather.stall, scenario.profile.rate);
  if (scenario.driver() != Driver::automatic)
    text += scenario.driver() == Driver::lanes ? "; lanes drive" : "; ranks drive";
  if (scenario.ring_bytes != 0) text += fmt::format("; rings of {} bytes", scenario.ring_bytes);
  if (scenario.forced_crowding)
    text += fmt::format("; ranks to a core: {}", *scenario.forced_crowding);
  if (weather.path_mtu < scenario.mtu) text += fmt::format("; a path MTU of {}", weather.path_mtu);
  if (weather.uplink_rate != 0) {
    text += fmt::format("; an uplink of {} bit/s that queues {} ms", weather.uplink_rate,
                        weather.uplink_queue / 1ms);
  }
  if (weather.slow_rate_in != 0 || weather.slow_rate_out != 0) {
    text += fmt::format("; a slow port of {} bit/s in and {} out", weather.slow_rate_in,
                        weather.slow_rate_out);
  }
  if (weather.port_marks_from != 0)
    text += fmt::format("; marks from {} bytes", weather.port_marks_from);
  if (weather.port_rate != 0) {
    text += fmt::format("; ports of {} bit/s that queue {} bytes; {} open sums", weather.port_rate,
                        weather.port_room, scenario.open_sums);
  }
  if (scenario.rails != 1) text += fmt::format("; {} rails", scenario.rails);
  if (scenario.is_ipv6) text += "; IPv6";
  for (const CardTrouble& each : scenario.card_troubles) {
    text += fmt::format(
        "; card {} of node {} ({}{}1 of {} paths) has loss {}, MTU {} and rate {} after {} pieces, "
        "for {} ms every {} ms",
        each.rail, each.node, each.hits_in ? "in, " : "", each.hits_out ? "out, " : "", each.paths,
        each.loss, each.mtu, each.rate, each.after_pieces, each.length / 1ms, each.period / 1ms);
  }
  for (const Fault& fault : scenario.faults) {
    text += fmt::format("; {} (node {})", describe(fault), scenario.node_of[fault.rank]);
  }
  return text;
}

}  // namespace landfall::sim
