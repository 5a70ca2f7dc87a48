#include "fabric_suites.hpp"

#include "stage.hpp"

namespace landfall::sim {
namespace {

using Type = Fault::Type;
using Work = Scenario::Work;

Scenario draw_fabric_job(Dice& dice, int fewest_nodes) {
  const int nodes = dice.between(fewest_nodes, 6);
  Scenario scenario = draw_job(dice, nodes + dice.between(0, 2 * nodes), nodes);
  scenario.forced_driver = Driver::lanes;
  // Small rings go round most often.
  scenario.ring_bytes = dice.one_of({16 << 10, 16 << 10, 64 << 10, 1 << 20});
  return scenario;
}

Scenario draw_rough_job(Dice& dice, int fewest_nodes = 2) {
  Scenario scenario = draw_fabric_job(dice, fewest_nodes);
  draw_weather(dice, scenario);
  scenario.work = dice.one_of({Work::mixed, Work::mixed, Work::entangled});
  scenario.lends_pages = dice.chance(0.3);
  return scenario;
}

Fault draw_harmless_fault(Dice& dice, const Scenario& scenario) {
  Fault fault = draw_fault(dice, scenario, draw_fault_type(dice, Type::pause_rank));
  fault.length = dice.chance(0.5) ? 2s : dice.up_to(2s);
  return fault;
}

}  // namespace

void run_fabric(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_rough_job(dice);
  scenario.weather.lane_stall = dice.one_of({0.0, 0.0, 0.1});
  if (dice.chance(0.3)) {
    scenario.has_bystander = true;
    scenario.node_of.push_back(0);
  }
  play(scenario);
}

void run_fabric_faults(std::uint64_t seed, Dice& dice, const Player& play) {
  Scenario scenario = draw_rough_job(dice);
  scenario.faults = {seed % 3 == 0 ? draw_harmless_fault(dice, scenario)
                                   : draw_fault(dice, scenario, draw_fault_type(dice))};
  play(scenario);
}

void run_dead_fabric(std::uint64_t seed, Dice& dice, const Player& play) {
  // The judges take two nodes with a cut link for unheard.
  Scenario scenario = draw_rough_job(dice, 3);
  Fault fault = draw_fault(dice, scenario, dice.one_of({Type::cut_link, Type::cut_link_one_way}));
  fault.only_fabric = true;
  fault.fails_writes = seed % 3 == 1;
  if (seed % 3 == 0) fault.length = 2s;
  if (fault.fails_writes) fault.length = Fault::kForever;
  scenario.faults = {fault};
  play(scenario);
}

void run_fabric_cuts(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_rough_job(dice, 3);
  scenario.longest_retry = 120s;
  scenario.must_succeed = true;
  // Abandoned writes land while the job goes on.
  scenario.work = Work::mixed;
  scenario.rounds = 12;
  scenario.longest_think = dice.one_of({5ms, 1000ms});
  if (dice.chance(0.2)) scenario.weather.delay = dice.up_to(60ms);
  Fault fault = draw_fault(dice, scenario,
                           dice.one_of({Type::cut_node, Type::cut_link, Type::cut_link_one_way}));
  fault.armed_by = 1;
  fault.is_punctual = true;
  fault.only_fabric = fault.is_partial() && dice.chance(0.7);
  fault.fails_writes = dice.chance(0.3);
  const Duration round_trip = 2 * (scenario.weather.delay + scenario.weather.jitter);
  const Duration respite = scenario.time_to_be_heard() + 500ms + 6 * round_trip;
  for (int left = dice.between(1, 5); left > 0; --left) {
    if (!scenario.faults.empty()) fault.after = fault.length + respite;
    fault.length = dice.chance(0.6) ? 2s : dice.up_to(2s);
    scenario.faults.push_back(fault);
  }
  play(scenario);
}

void run_fabric_detours(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_rough_job(dice, 3);
  scenario.rails = 2;
  scenario.has_many_paths = true;
  scenario.must_succeed = true;
  scenario.longest_think = dice.one_of({5ms, 2000ms});
  Fault fault = draw_fault(dice, scenario, dice.one_of({Type::cut_link, Type::cut_link_one_way}));
  fault.only_fabric = true;
  fault.fails_writes = dice.chance(0.3);
  scenario.faults = {fault};
  if (fault.length != Fault::kForever) {
    fault.after = fault.length + dice.up_to(2s);
    scenario.faults.push_back(fault);
  }
  if (dice.chance(0.5)) {
    scenario.card_troubles = {
        {.node = scenario.node_of[fault.rank], .loss = 1, .after_pieces = dice.scale(200)}};
  }
  play(scenario);
}

void run_unrenewed_cuts(std::uint64_t seed, Dice& dice, const Player& play) {
  run_fabric_cuts(seed, dice, [&](Scenario scenario) {
    scenario.cards_connect_anew = false;
    Scenario of_two = scenario;
    of_two.rails = 2;
    of_two.has_many_paths = true;
    try {
      play(of_two);
    } catch (const Violation& violation) {
      throw Violation("with two cards: {}", violation.what());
    }
    return play(scenario);
  });
}

void run_spoilt_rings(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_fabric_job(dice, 2);
  scenario.ring_bytes = 16 << 10;
  scenario.call_bytes = 400 << 10;
  scenario.weather.duplicate = 0.5;
  play(scenario);
}

void run_calm_fabric(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_fabric_job(dice, 2);
  scenario.weather.reorder = 0;
  Fault fault = draw_fault(dice, scenario, dice.one_of({Type::pause_engine, Type::cut_link}));
  fault.only_fabric = fault.is_cut();
  fault.length = dice.up_to(2s);
  scenario.faults = {fault};
  if (const Outcome outcome = play(scenario); outcome.resent != 0)
    throw Violation("{} datagrams were resent without loss: {}", outcome.resent,
                    describe(scenario));
}

}  // namespace landfall::sim
