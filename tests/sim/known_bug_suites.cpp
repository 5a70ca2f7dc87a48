#include "known_bug_suites.hpp"

#include "directed_suites.hpp"
#include "stage.hpp"

namespace landfall::sim {

void play_control(const Scenario& scenario, const Player& play) try {
  play(scenario);
} catch (const Violation& violation) {
  throw Violation("in the control: {}", violation.what());
}

void run_lossiest_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 3, 3);
  scenario.work = Scenario::Work::sums_of_a_pair;
  scenario.rounds = 1;
  scenario.open_sums = 200;
  scenario.weather.delay = 140ms;
  scenario.weather.loss = 0.4;
  scenario.faults = {{.type = Fault::Type::crash_node, .rank = 2, .armed_by = 1}};
  play(scenario);
}

void run_pause_hides_queue(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_growing_queue(dice, 200'000);
  scenario.bulk_pattern = Pattern::alltoall;
  play_control(scenario, play);
  scenario.faults = {{.type = Fault::Type::pause_node,
                      .rank = scenario.rank_on(0),
                      .length = 2s,
                      .armed_by = 1,
                      .moment = 35 + dice.below(10)}};
  play(scenario);
}

void run_crawling_step(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_growing_queue(dice, 200'000);
  scenario.call_bytes *= 4;
  scenario.may_crawl = false;
  play(scenario);
}

void run_calm_bursts(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 2, 2);
  scenario.mtu = 1500;
  scenario.credit_bytes = 212'992 / 2;
  scenario.call_bytes = 4 << 20;
  scenario.rounds = 10;
  scenario.weather.delay = 2ms;
  scenario.forced_driver = Driver::lanes;
  expect_few_resends(scenario, play);
}

void run_sparse_queue(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_growing_queue(dice, 40'000));
}

void run_unwatched_respites(std::uint64_t seed, Dice& dice, const Player& play) {
  run_lossy_respites(seed, dice, [&](Scenario scenario) {
    scenario.nodes = 8;
    scenario.node_of = {0, 1, 2, 3, 4, 5, 6, 7};
    scenario.radix = 8;
    scenario.weather.loss = 0.2;
    for (Fault& fault : scenario.faults) fault.other = 3;
    return play(scenario);
  });
}

void run_long_lossy_dead_link(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 3, 3);
  scenario.work = Scenario::Work::bulk;
  scenario.call_bytes = 4 << 10;
  scenario.rounds = 4;
  scenario.join_limit = 60s;
  scenario.weather.delay = 1s;
  scenario.adds_delay_once = true;
  scenario.weather.loss = 0.25;
  scenario.faults = {
      {.type = Fault::Type::cut_link, .rank = scenario.rank_on(0), .other = 1, .armed_by = 2}};
  play(scenario);
}

void run_short_queue_resends(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 64, 16);
  scenario.work = Scenario::Work::bulk;
  scenario.mtu = 1500;
  scenario.credit_bytes = 4 << 20;
  scenario.call_bytes = 32 << 20;
  scenario.rounds = 3;
  scenario.weather.delay = 20us;
  scenario.weather.port_rate = 1'000'000'000;
  scenario.weather.port_room = 128 << 10;
  expect_few_resends(scenario, play);
}

}  // namespace landfall::sim
