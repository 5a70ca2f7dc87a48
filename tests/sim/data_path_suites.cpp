#include "data_path_suites.hpp"

#include <array>

#include "stage.hpp"
#include "transport/udp/wire.hpp"

namespace landfall::sim {

Scenario draw_bulk(Dice& dice, int nodes, int ranks_per_node, std::uint64_t block_bytes) {
  const int ranks = nodes * ranks_per_node;
  Scenario scenario = draw_job(dice, ranks, nodes);
  for (int rank = 0; rank < ranks; ++rank) scenario.node_of[rank] = rank / ranks_per_node;
  scenario.mtu = 9000;
  scenario.beyond_4_gib = false;
  scenario.credit_bytes = 4 << 20;
  scenario.work = Scenario::Work::bulk;
  scenario.rounds = 3;
  scenario.call_bytes = (block_bytes - 8) * ranks * ranks;  // The script adds 8 to each block.
  return scenario;
}

void run_overhead(std::uint64_t seed, Dice& dice, const Player& play) {
  constexpr int kRanks = 256;
  constexpr std::uint64_t kBlockBytes = 8 << 10;
  const int nodes = seed % 2 == 0 ? 16 : 32;
  Scenario scenario = draw_bulk(dice, nodes, kRanks / nodes, kBlockBytes);
  scenario.forced_driver = Driver::automatic;
  scenario.forced_crowding = seed / 2 % 2 == 0 ? 8 : 1;
  scenario.lanes = dice.one_of({1, 2, 4});
  scenario.radix = 4;
  scenario.longest_think = 100us;
  const Outcome outcome = play(scenario);
  const std::uint64_t own = divide_up(kBlockBytes, max_payload(scenario.mtu)) * scenario.rounds *
                            kRanks * (kRanks - kRanks / nodes);
  const double excess = 100.0 * static_cast<double>(outcome.datagrams - own) / own;
  fmt::print("overhead: {:.1f}% in {}\n", excess, describe(scenario));
  if (excess >= 10) throw Violation("datagrams exceed the blocks' own by {:.1f}%", excess);
}

void run_short_queue(std::uint64_t seed, Dice& dice, const Player& play) {
  const int nodes = dice.one_of({2, 4, 8, 16});
  const int ranks_per_node = dice.one_of({1, 2, 4});
  const bool gathers = seed % 2 == 0;
  constexpr std::array kRates = {50'000'000, 20'000'000, 10'000'000};
  const std::uint64_t rate = kRates[seed / 16 % kRates.size()];
  // Each step keeps the port busy for several times the bound.
  const std::uint64_t blocks = (nodes - 1) * ranks_per_node * (gathers ? 1 : ranks_per_node);
  Scenario scenario = draw_bulk(dice, nodes, ranks_per_node,
                                std::min<std::uint64_t>(rate / 8 * 3 / 4 / blocks, 4 << 20));
  scenario.bulk_pattern = gathers ? Pattern::gather : Pattern::alltoall;
  scenario.mtu = dice.one_of({1500, 9000});
  scenario.weather.slow_rate_in = rate;
  const Duration queue = play(scenario).longest_queue;
  if (queue == Duration{} || queue > 250ms) {
    throw Violation("the queue of {} took {} ms to drain: {}", gathers ? "a gather" : "an alltoall",
                    queue / 1ms, describe(scenario));
  }
}

namespace {

constexpr std::uint64_t kBytesPerPort = 2 << 20;

/// The busiest port carries that in each step, which is an alltoall or a gather.
Scenario draw_full_ports(Dice& dice) {
  const int nodes = dice.one_of({4, 8, 16, 32});
  const int ranks_per_node = std::min(dice.one_of({1, 2}), 32 / nodes);
  const bool gathers = nodes > 8 || dice.chance(0.5);
  const int blocks = (nodes - 1) * ranks_per_node * (gathers ? 1 : ranks_per_node);
  Scenario scenario = draw_bulk(dice, nodes, ranks_per_node, kBytesPerPort / blocks / 8 * 8);
  scenario.bulk_pattern = gathers ? Pattern::gather : Pattern::alltoall;
  scenario.mtu = dice.one_of({1500, 9000});
  scenario.forced_crowding = 1;
  scenario.longest_think = 100us;
  scenario.weather.delay = 20us;
  scenario.weather.port_rate = 1'000'000'000;
  scenario.weather.port_room = 128 << 10;
  return scenario;
}

struct SteadyState {
  double time;  ///< As a multiple of what the busiest port needs.
  double resent_percent;
  double marked_percent;
};

/// Of the steps after the first five, which find the limit.
SteadyState play_steadily(Scenario scenario, const Player& play) {
  constexpr int kSteps = 15;
  scenario.rounds = 5;
  const Outcome start = play(scenario);
  scenario.rounds += kSteps;
  const Outcome whole = play(scenario);
  const double need = kSteps * 8.0 * kBytesPerPort / scenario.weather.port_rate;
  const double percent = 100.0 / static_cast<double>(whole.datagrams - start.datagrams);
  const SteadyState state{std::chrono::duration<double>(whole.length - start.length).count() / need,
                          (1.0 * whole.resent - 1.0 * start.resent) * percent,
                          (1.0 * whole.marked - 1.0 * start.marked) * percent};
  fmt::print("ports: {:.2f} times the link's need, {:.1f}% resent and {:.0f}% marked in {}\n",
             state.time, state.resent_percent, state.marked_percent, describe(scenario));
  if (state.time > 1.5) throw Violation("steps take {:.2f} times the link's need", state.time);
  return state;
}

}  // namespace

void run_full_ports(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const double resent = play_steadily(draw_full_ports(dice), play).resent_percent;
  if (resent >= 3) throw Violation("{:.1f}% are resent", resent);
}

void run_marking_ports(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_full_ports(dice);
  scenario.weather.port_room = 4 << 20;
  scenario.weather.port_marks_from = 96 << 10;
  const double marked = play_steadily(scenario, play).marked_percent;
  if (marked >= 15) throw Violation("{:.0f}% find a long queue", marked);
}

void run_full_port_faults(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 6);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 2), nodes);
  scenario.work = dice.one_of({Scenario::Work::mixed, Scenario::Work::entangled});
  scenario.call_bytes = 4 << 20;
  scenario.rounds = 12;
  scenario.weather.loss = dice.one_of({0.0, 0.01});
  scenario.weather.port_rate = 1'000'000'000;
  scenario.weather.port_room = dice.one_of({96 << 10, 256 << 10});
  scenario.weather.port_marks_from = dice.one_of({0, 1, 32 << 10});
  if (dice.chance(0.7)) {
    scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
    scenario.faults[0].armed_by += 6;
  }
  play(scenario);
}

void run_prompt(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 8);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 4), nodes);
  scenario.forced_crowding = 1;
  scenario.credit_bytes = std::max<std::uint64_t>(scenario.credit_bytes, 212'992 / 2);
  scenario.call_bytes = dice.one_of({64 << 10, 400 << 10, 4 << 20});
  scenario.longest_think = 100us;
  scenario.weather = {.delay = 5us, .reorder = 0};
  // The longest timer of a healthy step is under 3 ms here.
  if (const Duration lull = play(scenario).longest_lull; lull > 6ms)
    throw Violation("nothing moved for {} ms: {}", lull / 1ms, describe(scenario));
}

void run_stalled_lanes(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 4);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 3), nodes);
  scenario.forced_driver = Driver::lanes;
  scenario.work = dice.one_of({Scenario::Work::mixed, Scenario::Work::entangled});
  scenario.weather.lane_stall = dice.one_of({0.1, 0.5});
  // A datagram that is far overtaken is resent, and its step may commit meanwhile.
  scenario.weather.jitter = dice.one_of<Duration>({3ms, 30ms});
  scenario.weather.reorder = 0.2;
  scenario.weather.loss = dice.one_of({0.0, 0.05});
  scenario.call_bytes = dice.one_of({4 << 10, 64 << 10});
  scenario.rounds = 30;
  play(scenario);
}

void run_busy(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.chance(0.3) ? dice.between(8, 32) : dice.between(2, 8);
  Scenario scenario = draw_job(dice, nodes + dice.between(1, 12), nodes);
  // Node 0 has most of the ranks that chatter.
  for (int rank = 0; rank < scenario.ranks(); ++rank)
    scenario.node_of[rank] = rank < nodes || dice.chance(0.3) ? rank % nodes : 0;
  scenario.work = Scenario::Work::busy;
  scenario.rounds = 2;
  scenario.lanes = 1;
  scenario.mtu = dice.one_of({1500, 9000, 9000, 65535});
  if (dice.chance(0.5)) scenario.forced_driver = Driver::lanes;
  scenario.credit_bytes = dice.one_of({32 << 10, 212'992 / 2, 212'992 / 2, 4 << 20});
  scenario.call_bytes = 400 << 10;
  scenario.longest_think = dice.one_of({10ms, 500ms});
  scenario.weather = {.delay = dice.one_of<Duration>({1ms, 5ms}),
                      .jitter = 3ms,
                      .reorder = dice.one_of({0.01, 1.0}),
                      .loss = dice.one_of({0.0, 0.0, 0.1})};
  if (dice.chance(0.3)) scenario.weather.path_mtu = dice.one_of({1280, 1500, 4000});
  // On slower links, even a fair share of them takes longer than the judge waits.
  if (dice.chance(0.1)) scenario.profile.rate = 20'000'000;
  if (dice.chance(0.1)) {
    scenario.weather.uplink_rate = 20'000'000;
    scenario.weather.uplink_queue = 5ms;
  }
  play(scenario);
}

}  // namespace landfall::sim
