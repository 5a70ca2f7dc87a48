#include "card_suites.hpp"

#include "data_path_suites.hpp"
#include "stage.hpp"

namespace landfall::sim {
namespace {

constexpr std::uint64_t kCardRate = 1'000'000'000;

Scenario draw_job_of_cards(Dice& dice) {
  const int nodes = dice.between(2, 7);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 3), nodes);
  scenario.is_ipv6 = dice.chance(0.3);
  if (dice.chance(0.6)) draw_weather(dice, scenario);
  // Only heartbeats then cross the network for longer than a lease.
  if (dice.chance(0.15)) scenario.longest_think = 12s;
  return scenario;
}

void draw_times(Dice& dice, CardTrouble& trouble) {
  trouble.after_pieces = dice.scale(2000) - 1;
  if (dice.chance(0.5)) return;
  trouble.length = dice.scale(8000) * 1ms;
  if (dice.chance(0.6)) trouble.period = trouble.length + dice.scale(2000) * 1ms;
}

void draw_directions(Dice& dice, CardTrouble& trouble) {
  if (dice.chance(0.5)) (dice.chance(0.5) ? trouble.hits_in : trouble.hits_out) = false;
}

/// Each step keeps one card busy for about 16 ms.
Scenario draw_link_bound_job(Dice& dice) {
  const int nodes = dice.one_of({2, 4});
  const int ranks_per_node = dice.one_of({1, 2, 4});
  Scenario scenario = draw_bulk(dice, nodes, ranks_per_node,
                                (2 << 20) / ((nodes - 1) * ranks_per_node * ranks_per_node));
  scenario.longest_think = 100us;
  scenario.weather.delay = 20us;
  scenario.forced_crowding = 1;
  scenario.has_many_paths = true;
  scenario.card_rates.fill(kCardRate);
  return scenario;
}

/// Once the speeds are known.
Duration time_of_step(Scenario scenario, const Player& play) {
  constexpr int kRounds = 12;
  scenario.rounds = kRounds;
  const Duration learning = play(scenario).length;
  scenario.rounds = 2 * kRounds;
  return (play(scenario).length - learning) / kRounds;
}

}  // namespace

void draw_card_troubles(Dice& dice, Scenario& scenario, int rails) {
  scenario.rails = rails;
  scenario.has_many_paths = true;
  const int healthy = dice.between(0, rails - 1);
  for (int count = rails == 1 ? 0 : dice.between(1, 2 * rails); count > 0; --count) {
    CardTrouble trouble{.node = dice.between(0, scenario.nodes - 1),
                        .rail = (healthy + dice.between(1, rails - 1)) % rails};
    enum Kind { dead, lossy, narrow, slow };
    const Kind kind = dice.one_of({dead, dead, lossy, narrow, slow});
    if (kind == dead) trouble.loss = 1;
    if (kind == lossy) trouble.loss = dice.one_of({0.05, 0.5, 0.9});
    if (kind == narrow) trouble.mtu = dice.one_of({300, 1000, 1400});
    if (kind == slow) trouble.rate = dice.one_of({50'000, 1'000'000, 50'000'000});
    draw_directions(dice, trouble);
    draw_times(dice, trouble);
    scenario.card_troubles.push_back(trouble);
  }
}

void run_failing_cards(std::uint64_t seed, Dice& dice, const Player& play) {
  Scenario scenario = draw_job_of_cards(dice);
  draw_card_troubles(dice, scenario, seed % 8 == 7 ? 2 : dice.between(2, kMaxRails));
  if (seed % 8 == 7) {
    // A node can only send on one card, and only receive on the other.
    const int node = dice.between(0, scenario.nodes - 1);
    const int rail = dice.between(0, 1);
    const std::uint64_t after = dice.scale(2000);
    scenario.card_troubles = {
        {.node = node, .rail = rail, .hits_out = false, .loss = 1, .after_pieces = after},
        {.node = node, .rail = 1 - rail, .hits_in = false, .loss = 1, .after_pieces = after}};
  }
  play(scenario);
}

void run_cards_and_faults(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job_of_cards(dice);
  draw_card_troubles(dice, scenario, dice.between(2, kMaxRails));
  Fault fault = draw_fault(dice, scenario, draw_fault_type(dice));
  if (fault.type >= Fault::Type::pause_rank && dice.chance(0.3)) fault.length = dice.up_to(2s);
  scenario.faults = {fault};
  play(scenario);
}

void run_dead_paths(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job_of_cards(dice);
  scenario.has_many_paths = true;
  CardTrouble trouble{
      .node = dice.between(0, scenario.nodes - 1), .paths = dice.one_of({2, 4, 8}), .loss = 1};
  draw_directions(dice, trouble);
  draw_times(dice, trouble);
  scenario.card_troubles = {trouble};
  play(scenario);
}

void run_card_speeds(std::uint64_t seed, Dice& dice, const Player& play) {
  Scenario scenario = draw_link_bound_job(dice);
  const Duration alone = time_of_step(scenario, play);
  // The speed of the second card in thousandths of the first's, and what a step may take in
  // percent.
  constexpr auto kCases =
      std::to_array<std::pair<int, int>>({{1000, 60}, {500, 80}, {100, 102}, {10, 102}, {1, 102}});
  const auto [speed, most] = kCases[seed % kCases.size()];
  scenario.rails = 2;
  scenario.card_rates[dice.below(2)] = kCardRate * speed / 1000;
  const Duration together = time_of_step(scenario, play);
  fmt::print("card_speeds: a second card of {} times the speed leaves {}%\n", speed / 1000.0,
             100 * together / alone);
  if (100 * together <= most * alone) return;
  throw Violation(
      "a step takes {}% of its {} us on one card, with another of {} times its speed: {}",
      100 * together / alone, alone / 1us, speed / 1000.0, describe(scenario));
}

void run_bonds(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_bulk(dice, 2, 2, 1 << 20);
  scenario.lanes = 2;
  scenario.longest_think = 100us;
  scenario.weather.delay = 20us;
  scenario.forced_crowding = 1;
  scenario.has_many_paths = true;
  scenario.card_rates.fill(kCardRate);
  const Duration whole = time_of_step(scenario, play);
  scenario.is_bonded = true;
  if (const Duration bonded = time_of_step(scenario, play); 2 * bonded > 3 * whole) {
    throw Violation("a step takes {} us on one link, and {} us on two of half its speed: {}",
                    whole / 1us, bonded / 1us, describe(scenario));
  }
}

void run_last_card(std::uint64_t seed, Dice& dice, const Player& play) {
  Scenario scenario = draw_bulk(dice, 3, 2, 32 << 10);
  scenario.mtu = 1500;
  scenario.rounds = 30;
  scenario.weather.delay = 20us;
  scenario.longest_think = 5ms;
  scenario.has_many_paths = true;
  scenario.rails = dice.between(2, kMaxRails);
  const int usable = dice.between(0, scenario.rails - 1);
  for (int rail = 0; rail < scenario.rails; ++rail) {
    CardTrouble trouble{.node = 1, .rail = rail, .after_pieces = 2000};
    if (seed % 2 == 0 && rail != usable) trouble.mtu = 400;
    if (seed % 2 == 1 && rail != usable) trouble.loss = 1;
    if (seed % 2 == 1 && rail == usable) trouble.mtu = 1400;
    scenario.card_troubles.push_back(trouble);
  }
  if (const Duration length = play(scenario).length; length > 3s)
    throw Violation("30 small steps take {} ms: {}", length / 1ms, describe(scenario));
}

void run_returning_card(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_link_bound_job(dice);
  scenario.rounds = 20;
  const Duration alone = play(scenario).length;
  scenario.rails = 2;
  CardTrouble& trouble =
      scenario.card_troubles.emplace_back(CardTrouble{.node = dice.between(0, scenario.nodes - 1),
                                                      .rail = dice.between(0, 1),
                                                      .loss = 1,
                                                      .after_pieces = dice.scale(2000)});
  draw_directions(dice, trouble);
  if (const Duration cost = play(scenario).length - alone; cost > 400ms)
    throw Violation("a dead card costs {} ms: {}", cost / 1ms, describe(scenario));
  trouble.length = 300ms;
  scenario.rounds = 100;
  const auto bytes = play(scenario).untroubled_bytes;
  if (3 * bytes[trouble.rail] > bytes[1 - trouble.rail]) return;
  throw Violation("a card that has returned carries {} bytes, and the other {}: {}",
                  bytes[trouble.rail], bytes[1 - trouble.rail], describe(scenario));
}

}  // namespace landfall::sim
