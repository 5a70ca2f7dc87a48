#include "directed_suites.hpp"

#include "stage.hpp"

namespace landfall::sim {
namespace {

using Type = Fault::Type;

}  // namespace

void run_slices(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 4);
  Scenario scenario = draw_job(dice, 2 * nodes, nodes);
  scenario.work = Scenario::Work::world_steps;
  scenario.rounds = 60;
  scenario.call_bytes = 4 << 10;
  scenario.longest_think = 500ms;
  scenario.profile = {.delay = 500us, .jitter = 5ms, .loss = 0.05, .duplicate = 0.02};
  const Duration slice = dice.one_of({50ms, 100ms, 100ms, 200ms});
  const Duration stop = dice.one_of({200ms, 300ms, 400ms, 500ms, 1000ms});
  for (int turn = 0; turn < 30; ++turn) {
    for (int node = 0; node < nodes; ++node) {
      scenario.faults.push_back({.type = Type::pause_node,
                                 .rank = scenario.rank_on(node),
                                 .length = stop + dice.up_to(1ms),
                                 .armed_by = 2,
                                 .after = turn == 0 ? Duration{} : stop + slice + dice.up_to(5ms),
                                 .is_punctual = true,
                                 .with_the_last = node != 0});
    }
  }
  scenario.must_succeed = true;
  play(scenario);
}

void run_late_echo(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 3, 3);
  scenario.work = Scenario::Work::sums_of_a_pair;
  scenario.rounds = 1;
  scenario.open_sums = 1;
  scenario.weather.delay = dice.one_of({20us, 5000us});
  scenario.weather.control_stall = dice.one_of({0ms, 0ms, 20ms});
  scenario.faults = {{.type = Type::pause_node, .rank = 2, .armed_by = 1},
                     {.type = Type::pause_engine,
                      .rank = 1,
                      .length = 1400ms + dice.up_to(500ms),
                      .after = 2800ms + dice.up_to(300ms),
                      .is_punctual = true}};
  play(scenario);
}

void run_latest_echo(std::uint64_t seed, Dice& dice, const Player& play) {
  run_late_echo(seed, dice, [&](Scenario scenario) {
    scenario.weather.delay = 5ms;
    scenario.weather.control_stall = 100ms;
    scenario.faults[1].after = 2950ms;
    scenario.faults[1].length = 1660ms + dice.up_to(70ms);
    return play(scenario);
  });
}

void run_returning_engine(std::uint64_t seed, Dice& dice, const Player& play) {
  run_late_echo(seed, dice, [&](Scenario scenario) {
    scenario.weather.control_stall = 100ms;
    Fault& fault = scenario.faults[1];
    if (dice.chance(0.3)) fault.type = dice.one_of({Type::cut_node, Type::pause_node});
    scenario.has_known_bugs = fault.type == Type::cut_node;
    fault.after = 2500ms + dice.up_to(1s);
    fault.length = 4100ms + dice.up_to(700ms) - fault.after;
    return play(scenario);
  });
}

void run_lost_in_turn(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 3, 3);
  scenario.faults = {{.type = Type::crash_node, .rank = 0, .armed_by = dice.between(0, 1)},
                     {.type = Type::cut_outbound,
                      .rank = 1,
                      .length = 250ms,
                      .after = 2250ms + dice.up_to(150ms),
                      .is_punctual = true},
                     {.type = Type::cut_node,
                      .rank = 1,
                      .after = 251ms + scenario.time_to_be_heard(),
                      .is_punctual = true}};
  play(scenario);
}

void run_started_plan_dropped(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(3, 8);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::dropped_plan;
  scenario.rounds = 1;
  scenario.call_bytes = 4 << 10;
  scenario.longest_think = 100us;
  scenario.plan_starter = dice.between(0, scenario.ranks() - 1);
  scenario.starts_plan_first = true;
  const int other = (scenario.node_of[scenario.plan_starter] + dice.between(1, nodes - 1)) % nodes;
  scenario.faults = {{.type = Type::pause_rank, .length = 1us},
                     {.type = Type::cut_link_one_way,
                      .rank = scenario.plan_starter,
                      .other = other,
                      .length = 11s,
                      .after = 1s + dice.up_to(1s),
                      .is_punctual = true}};
  // In a vote of several rounds the starter may need what the link's other end passes on.
  play(scenario);
  scenario.radix = 8;
  scenario.must_succeed = true;
  play(scenario);
}

void run_lossy_respites(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 3, 3);
  scenario.work = Scenario::Work::world_steps;
  scenario.rounds = 200;
  scenario.call_bytes = 256;
  scenario.longest_think = 50ms;
  scenario.weather.loss = 0.1;
  Fault fault{.type = Type::cut_link, .other = 1, .armed_by = 1, .is_punctual = true};
  for (int left = 8; left > 0; --left) {
    if (!scenario.faults.empty()) fault.after = fault.length + 650ms;
    fault.length = 1200ms + dice.up_to(100ms);
    scenario.faults.push_back(fault);
  }
  scenario.must_succeed = true;
  play(scenario);
}

void run_deaf_at_leaving(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(3, 7);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::world_steps;
  scenario.rounds = 0;
  scenario.weather.loss = dice.one_of({0.0, 0.1});
  scenario.faults = {draw_fault(dice, scenario, Type::cut_inbound)};
  scenario.faults[0].armed_by = 1;
  scenario.faults[0].moment = dice.below(20);
  scenario.faults[0].length = Fault::kForever;
  scenario.faults.push_back({.type = Type::cut_inbound,
                             .rank = scenario.rank_on(scenario.faults[0].other),
                             .length = 1500ms,
                             .after = 1us + dice.up_to(scenario.weather.delay),
                             .is_punctual = true});
  // Its alarm then comes once the others have left.
  scenario.faults.push_back({.type = Type::pause_engine,
                             .rank = scenario.faults[0].rank,
                             .length = 300ms,
                             .after = 2900ms,
                             .is_punctual = true});
  play(scenario);
}

Scenario draw_growing_queue(Dice& dice, std::uint64_t rate) {
  Scenario scenario = draw_job(dice, 3, 3);
  scenario.mtu = 9000;
  scenario.beyond_4_gib = false;
  scenario.credit_bytes = 4 << 20;
  scenario.work = Scenario::Work::bulk;
  scenario.bulk_pattern = Pattern::scatter;
  scenario.rounds = 1;
  scenario.call_bytes = 3 << 20;
  scenario.forced_driver = Driver::lanes;
  scenario.weather.fast_bytes = 64 << 10;
  scenario.weather.slow_rate_in = scenario.weather.slow_rate_out = rate;
  scenario.may_crawl = true;
  return scenario;
}

void run_growing_queue(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_growing_queue(dice, 80'000 + dice.below(40'000)));
}

void expect_few_resends(const Scenario& scenario, const Player& play) {
  const Outcome outcome = play(scenario);
  if (outcome.resent == 0 || 100 * outcome.resent < outcome.datagrams) return;
  throw Violation("{} of {} datagrams were resent without loss, and {} overflowed: {}",
                  outcome.resent, outcome.datagrams, outcome.overflows, describe(scenario));
}

}  // namespace landfall::sim
