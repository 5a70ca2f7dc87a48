#include "suites.hpp"

#include <array>
#include <numeric>

#include "card_suites.hpp"
#include "data_path_suites.hpp"
#include "directed_suites.hpp"
#include "fabric_suites.hpp"
#include "failure/contacts.hpp"
#include "known_bug_suites.hpp"
#include "shm/job_map.hpp"
#include "stage.hpp"

namespace landfall::sim {
namespace {

using Type = Fault::Type;

Scenario draw_small_job(Dice& dice) {
  const int nodes = dice.chance(0.1) ? dice.between(1, 20) : dice.between(2, 7);
  return draw_job(dice, nodes + static_cast<int>(dice.scale(2 * nodes + 2)) - 1, nodes);
}

void add_second_fault(Dice& dice, Scenario& scenario) {
  Fault second = draw_fault(dice, scenario, draw_fault_type(dice));
  second.armed_by = Fault::kAlarm;
  if (second.type >= Type::pause_rank && dice.chance(0.5)) second.length = dice.up_to(1s);
  scenario.faults.push_back(second);
}

void run_weather(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  draw_weather(dice, scenario);
  play(scenario);
}

/// Pauses and cuts of up to 2 s, ranks that compute for a minute, and links that crawl.
void run_slow(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  draw_weather(dice, scenario);
  if (dice.chance(0.05)) {
    scenario.longest_think = dice.one_of({12s, 12s, 70s});
  } else if (dice.chance(0.1)) {
    scenario.profile.rate = 2'000'000;
  } else {
    Fault fault = draw_fault(dice, scenario, draw_fault_type(dice, Type::pause_rank));
    fault.length = dice.chance(0.5) ? 2s : dice.up_to(2s);
    scenario.faults.push_back(fault);
  }
  play(scenario);
}

/// A node is cut off for the full 2 s, on a path that goes on losing a tenth of its datagrams.
void run_lossy_cut(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(4, 8);
  Scenario scenario = draw_job(dice, 2 * nodes, nodes);
  scenario.work = Scenario::Work::one_of_each_phase;
  scenario.rounds = 1;
  scenario.call_bytes = 4 << 10;
  scenario.weather.loss = 0.1;
  scenario.faults = {
      {.type = Type::cut_node, .length = 2s, .armed_by = 1, .moment = dice.below(40)}};
  play(scenario);
}

/// Two nodes pause or are cut off for 2 s each, the second while the first still is or as it
/// returns. That may keep one from hearing the other for 4 s, but must not end the job.
void run_staggered(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 6);
  Scenario scenario = draw_job(dice, 2 * nodes, nodes);
  draw_weather(dice, scenario);
  for (int pause = 0; pause < 2; ++pause) {
    Fault fault = draw_fault(dice, scenario, dice.one_of({Type::pause_engine, Type::pause_node}));
    if (nodes > 2 && dice.chance(0.4)) fault.type = Type::cut_node;
    fault.length = 2s;
    scenario.faults.push_back(fault);
  }
  Fault& second = scenario.faults[1];
  second.rank =
      std::ranges::find(scenario.node_of, scenario.faults[0].other) - scenario.node_of.begin();
  second.armed_by = 0;
  if (dice.chance(0.5)) second.after = 1us + dice.up_to(2s);
  scenario.must_succeed = true;
  play(scenario);
  if (nodes == 2) return;
  scenario.faults[0].type = dice.one_of({Type::cut_outbound, Type::cut_inbound});
  play(scenario);
}

/// A scheduler stops every rank for a long time, and perhaps some or all engines.
void run_suspension(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(1, 4);
  Scenario scenario = draw_job(dice, nodes + dice.between(0, nodes), nodes);
  draw_weather(dice, scenario);
  const double share_with_engine = dice.one_of({0.0, 0.5, 1.0});
  const Duration length = 4s + dice.up_to(20s);
  for (int rank = 0; rank < scenario.ranks(); ++rank) {
    const Type type = dice.chance(share_with_engine) ? Type::pause_node : Type::pause_rank;
    scenario.faults.push_back({.type = type,
                               .rank = rank,
                               .length = length + dice.up_to(1s),
                               .armed_by = dice.between(0, 2),
                               .with_the_last = rank != 0});
  }
  scenario.must_succeed = true;
  play(scenario);
}

void run_faults(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  if (dice.chance(0.7)) draw_weather(dice, scenario);
  scenario.leaves_early = dice.chance(0.03);
  if (!scenario.leaves_early) scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
  if (dice.chance(0.4)) add_second_fault(dice, scenario);
  play(scenario);
}

/// One lasting fault leaves a majority of the nodes.
Scenario draw_single_fault(Dice& dice) {
  const int nodes = dice.between(3, 16);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 2), nodes);
  scenario.weather.loss = dice.one_of({0.0, 0.01});
  scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
  scenario.faults[0].length = Fault::kForever;
  scenario.faults[0].armed_by = std::max(scenario.faults[0].armed_by, 1);
  return scenario;
}

void expect_agreement(const Scenario& scenario, const Player& play) {
  const Outcome outcome = play(scenario);
  if (outcome.not_agreed == 0) return;
  throw Violation("{} survivors say that the verdict was not agreed: {}", outcome.not_agreed,
                  describe(scenario));
}

void run_single_fault(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  expect_agreement(draw_single_fault(dice), play);
}

/// A node dies a moment after one of its ranks, so its engine may raise the alarm first.
Scenario draw_dying_node(Dice& dice) {
  Scenario scenario = draw_single_fault(dice);
  scenario.faults[0].type = Type::crash_rank;
  scenario.faults.push_back({.type = Type::crash_node,
                             .rank = scenario.faults[0].rank,
                             .after = 1us + dice.up_to(dice.one_of({1ms, 10ms, 100ms})),
                             .is_punctual = true});
  return scenario;
}

void run_dying_node(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  expect_agreement(draw_dying_node(dice), play);
}

/// The same where late engines and random loss look like a port that overflows.
void run_late_engines(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_dying_node(dice);
  scenario.faults[1].after = 5ms + dice.up_to(300ms);
  scenario.profile = {.delay = 500us, .jitter = 5ms, .loss = dice.one_of({0.05, 0.1})};
  scenario.weather.control_stall = dice.one_of({50ms, 75ms, 100ms});
  play(scenario);
}

/// The same while the job's data overflows a link.
void run_dying_in_overflow(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_dying_node(dice);
  scenario.mtu = dice.one_of({1500, 9000});
  scenario.call_bytes = 4 << 20;
  scenario.weather.loss = dice.one_of({0.0, 0.05});
  scenario.weather.uplink_rate = dice.one_of({3'000'000, 10'000'000, 100'000'000});
  scenario.weather.uplink_queue = dice.one_of({50ms, 200ms, 500ms});
  play(scenario);
}

Scenario draw_entangled(Dice& dice) {
  Scenario scenario = draw_small_job(dice);
  if (dice.chance(0.8)) draw_weather(dice, scenario);
  scenario.work = Scenario::Work::entangled;
  return scenario;
}

void run_entangled(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_entangled(dice));
}

void run_entangled_faults(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_entangled(dice);
  scenario.leaves_early = dice.chance(0.25);
  if (!scenario.leaves_early) {
    scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
    scenario.faults[0].armed_by *= 3;  // These scripts have more calls.
  }
  if (dice.chance(0.3)) add_second_fault(dice, scenario);
  play(scenario);
}

/// A fault amid some 200 steps, so that the alarms overflow the engines' sockets.
void run_crowded_alarm(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(4, 7);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::crowd;
  scenario.weather.queue_bytes = dice.one_of({24 << 10, 100 << 10});
  scenario.rounds = 1;
  scenario.weather.delay = 2ms;
  scenario.faults = {
      draw_fault(dice, scenario, dice.one_of({Type::cut_inbound, Type::crash_node}))};
  scenario.faults[0].length = Fault::kForever;
  scenario.faults[0].armed_by = 1;
  scenario.faults[0].moment = 200 + dice.below(600);
  play(scenario);
}

/// A leader with many steps in flight is held up in the middle of a pass, and its node halts
/// meanwhile. So the leader may decide several steps before the engine reads its log.
void run_late_decisions(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 3);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::crowd;
  scenario.rounds = 1;
  scenario.weather.delay = 20us;
  scenario.faults = {{.type = Type::pause_rank,
                      .length = dice.up_to(3ms),
                      .armed_by = 1,
                      .moment = dice.below(700)},
                     {.type = Type::abort_rank, .after = 1us}};
  play(scenario);
}

/// Two or three faults of any kind and length, each before the error of the last can be out.
void run_overlaps(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  if (dice.chance(0.5)) draw_weather(dice, scenario);
  if (dice.chance(0.1)) scenario.weather.uplink_rate = 100'000'000;
  for (int left = dice.between(2, 3); left > 0; --left) {
    Fault fault = draw_fault(dice, scenario, draw_fault_type(dice));
    if (fault.type >= Type::pause_rank && dice.chance(0.5)) {
      fault.length = dice.chance(0.5) ? 2s : dice.up_to(2s);
    }
    fault.only_lane = fault.type == Type::pause_engine && dice.chance(0.5);
    if (!scenario.faults.empty()) {
      const Fault& last = scenario.faults.back();
      fault.after = 1us + dice.up_to(std::min<Duration>(last.length + 300ms, 4s));
      if (dice.chance(0.3)) std::tie(fault.rank, fault.other) = std::tie(last.rank, last.other);
    }
    scenario.faults.push_back(fault);
  }
  play(scenario);
}

/// Three pauses or cuts strike one node, each too short for its direct watcher, and each just
/// before the last ends. Only the lease sees that they are one silence.
void run_in_turn(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  if (dice.chance(0.5)) draw_weather(dice, scenario);
  Fault fault = draw_fault(dice, scenario, Type::pause_rank);
  fault.armed_by = 0;
  for (int left = 3; left > 0; --left) {
    fault.type = static_cast<Type>(
        dice.between(static_cast<int>(Type::pause_rank), static_cast<int>(Type::cut_inbound)));
    fault.only_lane = fault.type == Type::pause_engine && dice.chance(0.5);
    if (!scenario.faults.empty()) fault.after = fault.length - dice.up_to(600ms);
    fault.length = 1500ms + dice.up_to(1300ms);
    scenario.faults.push_back(fault);
  }
  play(scenario);
}

/// A node's small socket overflows in a pause, so that late copies of what it has dropped come in
/// order while the node is deaf.
void run_strays_in_turn(std::uint64_t seed, Dice& dice, const Player& play) {
  run_in_turn(seed, dice, [&](Scenario scenario) {
    scenario.weather = {.duplicate = 1, .queue_bytes = 24 << 10};
    scenario.faults[0].type = Type::pause_node;
    scenario.faults[1].type = Type::cut_inbound;
    scenario.faults[0].only_lane = scenario.faults[1].only_lane = false;
    scenario.faults[0].armed_by = 1;
    return play(scenario);
  });
}

/// A link dies on a network that loses a quarter of all datagrams.
void run_lossy_dead_link(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 3, 3);
  scenario.work = Scenario::Work::entangled;
  scenario.weather = {.delay = 2ms, .jitter = 3ms, .reorder = 1, .loss = 0.25};
  scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice, Type::cut_link))};
  scenario.faults[0].length = Fault::kForever;
  play(scenario);
}

/// Up to four harmless pauses or cuts strike one node, with only just time to be heard between
/// them.
void run_short_respites(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  if (dice.chance(0.5)) draw_weather(dice, scenario);
  Fault fault = draw_fault(dice, scenario, Type::pause_rank);
  fault.armed_by = 1;
  fault.is_punctual = true;
  // Or the job would end in the first respite.
  scenario.rounds = 10;
  scenario.longest_think = 3s;
  scenario.call_bytes = std::min<std::uint64_t>(scenario.call_bytes, 64 << 10);
  for (int left = dice.between(2, 4); left > 0; --left) {
    fault.type = static_cast<Type>(
        dice.between(static_cast<int>(Type::pause_rank), static_cast<int>(Type::cut_inbound)));
    fault.only_lane = fault.type == Type::pause_engine && dice.chance(0.5);
    if (!scenario.faults.empty())
      fault.after = fault.length + scenario.time_to_be_heard() + 1us + dice.up_to(20ms);
    fault.length = dice.chance(0.6) ? 2s : dice.up_to(2s);
    scenario.faults.push_back(fault);
  }
  play(scenario);
}

/// One node is cut off again and again, from about when the others decide to leave.
void run_cuts_at_leaving(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 4);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::world_steps;
  scenario.rounds = 0;
  Fault fault = draw_fault(dice, scenario, dice.one_of({Type::cut_node, Type::cut_inbound}));
  fault.armed_by = 1;
  fault.moment = dice.below(12);
  fault.length = 2s;
  fault.is_punctual = true;
  for (int left = 4; left > 0; --left) {
    scenario.faults.push_back(fault);
    fault.after = fault.length + scenario.time_to_be_heard() + 1us + dice.up_to(20ms);
  }
  play(scenario);
}

/// The job's own traffic floods one slow link, which its heartbeats must cross too.
void run_uplink(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.chance(0.1) ? dice.between(25, 64) : dice.between(2, 24);
  Scenario scenario = draw_job(dice, nodes * (nodes <= 16 ? dice.one_of({1, 4}) : 1), nodes);
  scenario.mtu = dice.one_of({1500, 9000});
  scenario.work = Scenario::Work::one_of_each_phase;
  scenario.rounds = 2;
  scenario.call_bytes = 4 << 20;
  scenario.weather.uplink_rate = dice.one_of({10'000'000, 100'000'000});
  scenario.weather.uplink_queue = dice.one_of({5ms, 50ms, 500ms});
  play(scenario);
}

/// Node 0's port becomes slow, one way or both, and drops nothing. Its share of one step then takes
/// 1 to 12 s.
Scenario draw_slow_port(Dice& dice, int nodes, std::uint64_t share) {
  Scenario scenario = draw_job(dice, nodes * dice.one_of({1, 2, 4}), nodes);
  scenario.mtu = 9000;
  scenario.beyond_4_gib = false;
  scenario.credit_bytes = 4 << 20;
  scenario.work = Scenario::Work::bulk;
  scenario.bulk_pattern = dice.one_of({Pattern::alltoall, Pattern::gather, Pattern::scatter});
  scenario.rounds = 3;
  const bool has_root = scenario.bulk_pattern != Pattern::alltoall;
  scenario.call_bytes = share * (has_root ? scenario.ranks() : nodes);
  const std::uint64_t rate = 8 * share / dice.between(1, 12);
  const int ways = dice.between(1, 3);
  scenario.weather.fast_bytes = share;
  scenario.weather.slow_rate_in = (ways & 1) != 0 ? rate : 0;
  scenario.weather.slow_rate_out = (ways & 2) != 0 ? rate : 0;
  return scenario;
}

void run_slow_port(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_slow_port(dice, dice.one_of({2, 4, 8, 16}), 2 << 20));
}

/// Dozens of nodes send to one whose port slows down, and has room for two or three datagrams.
void run_shallow_port(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(24, 40);
  Scenario scenario = draw_slow_port(dice, nodes, 0);
  scenario.mtu = 1500;
  scenario.bulk_pattern = Pattern::gather;
  scenario.forced_driver = Driver::lanes;
  scenario.rounds = 1;
  scenario.call_bytes = std::uint64_t{40 << 10} * nodes * scenario.ranks();
  scenario.weather.slow_rate_in = std::uint64_t{1000} * dice.between(2000, 3000);
  scenario.weather.room_in = dice.one_of({3000, 4500});
  scenario.weather.fast_bytes = 256 << 10;
  play(scenario);
}

/// A harmless fault keeps the late datagrams from whoever could tell that they are in a queue.
void run_slow_port_pause(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_slow_port(dice, dice.between(2, 6), 1 << 20);
  scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice, Type::pause_rank))};
  scenario.faults[0].length = 2s;
  play(scenario);
}

/// Up to three faults strike a job whose port is slow.
Scenario draw_slow_port_faults(Dice& dice) {
  Scenario scenario = draw_slow_port(dice, dice.between(2, 6), 1 << 20);
  for (int left = dice.one_of({1, 1, 2, 3}); left > 0; --left) {
    Fault fault = draw_fault(dice, scenario, draw_fault_type(dice));
    if (!scenario.faults.empty()) fault.after = 1us + dice.up_to(4s);
    scenario.faults.push_back(fault);
  }
  return scenario;
}

/// A slow way out is also tried at six times its speed, where its queue is too short to hide.
void run_slow_port_faults(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_slow_port_faults(dice);
  if (scenario.weather.slow_rate_out != 0) {
    Scenario faster = scenario;
    faster.weather.slow_rate_out *= 6;
    faster.has_known_bugs = false;
    play(faster);
  }
  play(scenario);
}

/// A rank dies while a vote waits behind seconds of data on the way out of its node, which may have
/// decided that step. Only that data shows the others, who have halted, how long to wait.
Scenario draw_queued_vote(Dice& dice, Type type) {
  Scenario scenario = draw_job(dice, dice.one_of({3, 6, 12}), 3);
  scenario.work = Scenario::Work::entangled;
  scenario.rounds = 8;
  scenario.mtu = 1500;
  scenario.credit_bytes = 4 << 20;
  scenario.call_bytes = 512 << 10;
  scenario.weather.fast_bytes = dice.below(512 << 10);
  scenario.weather.slow_rate_out = std::uint64_t{1000} * dice.between(150, 220);
  scenario.faults = {draw_fault(dice, scenario, type)};
  scenario.faults[0].armed_by *= 2;
  return scenario;
}

void run_queued_vote(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_queued_vote(dice, Type::crash_rank));
}

/// The same, but the data is for a node that is lost, so it may show nobody how long to wait.
void run_queued_vote_lost_node(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_queued_vote(dice, dice.one_of({Type::crash_node, Type::cut_node}));
  scenario.faults[0].length = Fault::kForever;
  play(scenario);
}

/// A fault strikes while one node lags behind a queue, so that it decides steps, or learns of the
/// alarm, long after the others.
Scenario draw_slow_verdict(Dice& dice, Type type) {
  const int nodes = dice.between(3, 5);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::crowd;
  scenario.rounds = 2;
  // Its votes and alarms alone then queue for up to about 3 s.
  (dice.chance(0.5) ? scenario.weather.slow_rate_in : scenario.weather.slow_rate_out) =
      (nodes - 1) * dice.between(400, 1200) * 1000;
  scenario.faults = {draw_fault(dice, scenario, type)};
  scenario.faults[0].armed_by = 1;
  scenario.faults[0].moment = 200 + dice.below(1000);
  return scenario;
}

void run_slow_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_slow_verdict(dice, Type::crash_rank));
}

/// The alarm for a silent node comes too near the deadline for a trip through the queue.
void run_slow_silence(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_slow_verdict(dice, Type::crash_node);
  scenario.weather.slow_rate_in /= 2;
  scenario.weather.slow_rate_out /= 2;
  play(scenario);
}

/// A node falls silent amid 200 steps, on a path that loses many of the verdict's datagrams.
void run_lossy_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.chance(0.8) ? 3 : dice.between(4, 8);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::crowd;
  scenario.rounds = 1;
  scenario.weather.delay = 40ms + dice.up_to(100ms);
  scenario.weather.loss = dice.one_of({0.1, 0.2, 0.3, 0.4});
  scenario.faults = {draw_fault(dice, scenario, Type::crash_node)};
  scenario.faults[0].armed_by = 1;
  scenario.faults[0].moment = 200 + dice.below(1000);
  play(scenario);
}

/// A node falls silent while two others reduce, and every port is slow and queues only a few kB.
Scenario draw_shallow_ports(Dice& dice, std::uint64_t rate) {
  const int nodes = dice.between(3, 8);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::sums_of_a_pair;
  scenario.rounds = 1;
  scenario.open_sums = dice.one_of({16, 16, 60});
  scenario.weather.delay = dice.one_of({1ms, 40ms, 40ms, 100ms});
  scenario.weather.port_rate = rate;
  scenario.weather.port_room = dice.one_of({4000, 6000, 12'000});
  scenario.faults = {{.type = Type::crash_node, .rank = nodes - 1, .armed_by = 1}};
  return scenario;
}

void run_shallow_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_shallow_ports(dice, 1'000'000));
}

template <std::uint64_t kRate>
void run_choked_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_shallow_ports(dice, kRate));
}

/// A node behind such ports is paused or cut off for about the silence limit, and is back long
/// before the slow verdict ends.
void run_choked_return(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_shallow_ports(dice, dice.one_of({200'000, 400'000, 1'000'000}));
  scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice, Type::pause_rank))};
  scenario.faults[0].rank = dice.between(0, 1);
  scenario.faults[0].other = scenario.node_of[1 - scenario.faults[0].rank];
  scenario.faults[0].length = 3s + dice.up_to(2s);
  scenario.has_slow_verdict = true;
  play(scenario);
}

/// The ports have room for only one or two datagrams, so they drop with hardly any delay.
void run_policed_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_shallow_ports(dice, std::uint64_t{200'000} << dice.below(6));
  scenario.weather.port_room = dice.one_of({1500, 2000, 3000});
  play(scenario);
}

/// Every datagram takes up to 1.5 s, so there is no time for the verdict's round trips.
Scenario draw_long_path(Dice& dice) {
  const int nodes = dice.chance(0.2) ? dice.between(7, 16) : dice.between(3, 6);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 2), nodes);
  scenario.work = dice.one_of({Scenario::Work::mixed, Scenario::Work::one_of_each_phase});
  scenario.rounds = 4;
  scenario.call_bytes = 4 << 10;
  scenario.credit_bytes = 1 << 20;
  scenario.weather.delay = 150ms + dice.up_to(1350ms);
  scenario.weather.loss = dice.one_of({0.0, 0.0, 0.01});
  scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
  scenario.faults[0].armed_by = dice.between(2, 4);
  return scenario;
}

void run_long_path(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_long_path(dice));
}

void run_long_path_in_time(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_long_path(dice);
  scenario.adds_delay_once = true;
  play(scenario);
}

/// At the halt some survivors hold a decision that awaits its confirmation, and others have none.
Scenario draw_long_confirmation(Dice& dice) {
  const int nodes = dice.chance(0.7) ? 3 : dice.between(4, 8);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::beside_stuck_bulk;
  scenario.rounds = 1;
  scenario.call_bytes = std::uint64_t{16 << 10} * nodes * nodes;
  scenario.longest_think = 500ms;
  scenario.weather.delay = 50ms + dice.up_to(dice.one_of({450ms, 1450ms}));
  scenario.weather.loss = dice.one_of({0.0, 0.0, 0.01});
  scenario.faults = {{.type = dice.one_of({Type::pause_node, Type::crash_node, Type::cut_node,
                                           Type::cut_inbound, Type::cut_outbound}),
                      .rank = nodes - 1,
                      .armed_by = 2,
                      .moment = dice.below(100)}};
  return scenario;
}

void run_long_confirmation(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_long_confirmation(dice));
}

/// The holder of a decision may settle before it can learn that the decision was lost.
template <int kPercent>
void run_lossy_confirmation(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_long_confirmation(dice);
  scenario.weather.delay = 500ms + dice.up_to(1s);
  scenario.weather.loss = kPercent / 100.0;
  play(scenario);
}

/// A survivor's engine is kept off its core for a moment, about when the verdict is due.
void run_starved_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_long_confirmation(dice);
  if (dice.chance(0.5)) scenario.call_bytes = 256;
  scenario.weather.delay = 200ms + dice.up_to(450ms);
  scenario.faults.push_back({.type = Type::pause_engine,
                             .rank = dice.between(0, scenario.ranks() - 2),
                             .length = 200ms + dice.up_to(400ms),
                             .after = 4s + dice.up_to(2s),
                             .is_punctual = true,
                             .is_starvation = true});
  play(scenario);
}

/// Every datagram takes up to 5 s, and so does each hop of a proof.
void run_far_apart(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.one_of({2, 3, 6, 12, 32});
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::world_steps;
  scenario.rounds = 2;
  scenario.call_bytes = 4 << 10;
  scenario.credit_bytes = 1 << 20;
  scenario.join_limit = 60s;
  scenario.weather.delay = 1500ms + dice.up_to(3500ms);
  play(scenario);
}

/// All the contacts of one node crash, with or without an alarm from elsewhere.
void run_lost_contacts(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.one_of({7, 8, 12, 16});
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::crowd;
  scenario.rounds = 1;
  scenario.weather.jitter = 3ms;
  scenario.weather.reorder = 1;
  const auto crash = [&](Type type, int node) {
    const int rank = std::ranges::find(scenario.node_of, node) - scenario.node_of.begin();
    scenario.faults.push_back({.type = type,
                               .rank = rank,
                               .armed_by = 1,
                               .moment = 200 + dice.below(1000),
                               .with_the_last = !scenario.faults.empty()});
  };
  for (const int contact : contacts_of(0, nodes)) crash(Type::crash_node, contact);
  if (dice.chance(0.5)) crash(Type::crash_rank, dice.one_of({0, nodes - 3}));
  play(scenario);
}

/// Links die between fast nodes, while the job keeps a slow port busy.
void run_links_in_overload(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_slow_port(dice, dice.between(4, 6), 512 << 10);
  for (int left = dice.between(1, 2); left > 0; --left) {
    Fault fault = draw_fault(dice, scenario, draw_fault_type(dice, Type::cut_link));
    fault.length = Fault::kForever;
    if (!scenario.faults.empty()) fault.after = 1us + dice.up_to(1s);
    scenario.faults.push_back(fault);
  }
  play(scenario);
}

/// The port slows down with seconds of data for one node, and the slow node's heartbeats wait
/// behind that. See "Queues that nobody sees" in journal/lease.md.
Scenario draw_hidden_queue(Dice& dice, Type type, int victim) {
  Scenario scenario = draw_slow_port(dice, 3, 1 << 20);
  scenario.weather.slow_rate_in = 0;
  scenario.weather.slow_rate_out = std::uint64_t{1000} * dice.between(300, 700);
  const int rank = std::ranges::find(scenario.node_of, victim) - scenario.node_of.begin();
  scenario.faults = {
      {.type = type, .rank = rank, .armed_by = dice.between(1, 3), .moment = dice.scale(200) - 1}};
  scenario.forced_driver = Driver::lanes;
  return scenario;
}

void run_hidden_queue_cut(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_hidden_queue(dice, Type::cut_node, 2));
}

void run_hidden_queue_pause(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_hidden_queue(dice, Type::pause_node, 0);
  scenario.weather.slow_rate_in = scenario.weather.slow_rate_out;
  scenario.faults[0].length = 2s;
  play(scenario);
}

/// What waits behind the data is the vote of a step whose other votes the slow node has.
Scenario draw_hidden_vote(Dice& dice) {
  Scenario scenario = draw_hidden_queue(dice, Type::cut_node, 2);
  scenario.node_of = {0, 1, 2};
  scenario.work = Scenario::Work::beside_bulk;
  scenario.call_bytes = 3 << 20;
  scenario.longest_think = 5ms;
  scenario.weather.fast_bytes = 4 << 10;
  scenario.weather.slow_rate_out /= 2;
  scenario.faults = {{.type = Type::cut_node, .rank = 2, .armed_by = 1, .moment = dice.below(60)}};
  return scenario;
}

void run_hidden_vote(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  play(draw_hidden_vote(dice));
}

/// The same among more nodes, which agree without the slow one.
void run_hidden_vote_of_many(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_hidden_vote(dice);
  scenario.nodes = dice.between(4, 7);
  scenario.node_of.resize(scenario.nodes);
  std::iota(scenario.node_of.begin(), scenario.node_of.end(), 0);
  scenario.call_bytes = std::uint64_t{1 << 20} * scenario.nodes;
  scenario.weather.fast_bytes = std::uint64_t{1400} * scenario.nodes;
  scenario.faults[0].type = dice.one_of({Type::cut_node, Type::crash_node});
  scenario.faults[0].moment = dice.below(100);
  play(scenario);
}

/// The victim's vote may reach only the slow node, whose data follows the step.
void run_hidden_decision(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_hidden_vote(dice);
  scenario.work = Scenario::Work::before_bulk;
  scenario.faults[0].moment = dice.below(20);
  play(scenario);
}

/// The slow node's way in is full too, so the others' verdict may not reach it in time.
void run_hidden_verdict(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_hidden_vote(dice);
  scenario.is_mutual = true;
  scenario.call_bytes *= 3;
  scenario.weather.slow_rate_in = std::uint64_t{1000} * dice.between(90, 115);
  scenario.weather.slow_rate_out = std::uint64_t{1000} * dice.between(150, 190);
  scenario.faults[0].moment = dice.between(30, 60);
  play(scenario);
}

/// The way in passes less than a datagram a second, which shows no queue.
void run_unseen_verdict(std::uint64_t seed, Dice& dice, const Player& play) {
  run_hidden_verdict(seed, dice, [&](Scenario scenario) {
    scenario.weather.slow_rate_in = 40'000;
    return play(scenario);
  });
}

/// A link shrinks below what a job needs. It passes heartbeats, but no large decision in one piece.
void run_narrow_link(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 3);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::crowd;
  scenario.rounds = 1;
  scenario.faults = {draw_fault(dice, scenario, Type::drop_large)};
  scenario.faults[0].mtu = dice.one_of({410, 560, 1000});
  scenario.faults[0].length = Fault::kForever;
  scenario.faults[0].armed_by = 1;
  play(scenario);
}

/// A link dies once its vote has passed, and loses only the acknowledgments of the late vote.
Scenario draw_spent_vote(Dice& dice) {
  const int nodes = dice.between(3, 8);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 2), nodes);
  scenario.radix = 8;
  scenario.work = Scenario::Work::late_barrier;
  scenario.rounds = 1;
  scenario.longest_think = 100us;
  const Fault start{.type = Type::pause_rank, .length = 1us};
  scenario.faults = {start,
                     {.type = Type::cut_link_one_way,
                      .rank = scenario.rank_on(0),
                      .other = 1,
                      .length = 9s,
                      .after = 500ms + dice.up_to(2s),
                      .is_punctual = true}};
  scenario.must_succeed = true;
  return scenario;
}

/// In the other direction the link loses that vote, and must end the job.
void run_spent_vote(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_spent_vote(dice);
  play(scenario);
  scenario.faults[1].rank = scenario.rank_on(1);
  scenario.faults[1].other = 0;
  scenario.must_succeed = false;
  if (!play(scenario).failed) throw Violation("P4: a vote was lost for seconds without an error");
}

void run_spent_vote_beside_wait(std::uint64_t seed, Dice& dice, const Player& play) {
  run_spent_vote(seed, dice, [&](Scenario scenario) {
    scenario.waits_again = true;
    return play(scenario);
  });
}

/// The word that the vote has arrived takes over 2 s to ask for, by way of a third node.
void run_distant_spent_vote(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_spent_vote(dice);
  scenario.weather.delay = 800ms;
  scenario.join_limit = 60s;
  scenario.faults[1].after = 2s + 2 * scenario.weather.delay;
  scenario.faults[1].length = 8s;
  play_control(scenario, play);
  scenario.waits_again = true;
  play(scenario);
}

/// A link is dead while all destroy a plan. It is needed only if a member starts that plan instead.
void run_dropped_plan(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(3, 12);
  Scenario scenario = draw_job(dice, nodes * dice.between(1, 2), nodes);
  scenario.work = Scenario::Work::dropped_plan;
  scenario.rounds = 1;
  scenario.call_bytes = 4 << 10;
  scenario.longest_think = 100us;
  const int node = dice.between(0, nodes - 1);
  const Fault start{.type = Type::pause_rank, .length = 1us};
  scenario.faults = {start,
                     {.type = dice.one_of({Type::cut_link, Type::cut_link_one_way}),
                      .rank = scenario.rank_on(node),
                      .other = (node + dice.between(1, nodes - 1)) % nodes,
                      .length = 11s,
                      .after = 1s + dice.up_to(1s),
                      .is_punctual = true}};
  scenario.must_succeed = true;
  play(scenario);
  scenario.plan_starter = dice.between(0, scenario.ranks() - 1);
  scenario.must_succeed = false;
  play(scenario);
}

/// A link shrinks so far that it passes heartbeats, but no alarm.
void run_tiny_link(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, dice.between(2, 4), 2);
  scenario.weather.loss = dice.one_of({0.0, 0.03});
  scenario.faults = {draw_fault(dice, scenario, Type::drop_large)};
  scenario.faults[0].mtu = dice.between(260, 407);
  scenario.faults[0].length = Fault::kForever;
  play(scenario);
}

/// No ICMP says that the path takes less than the cards, and the weather makes it hard to tell.
void run_black_hole(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  draw_weather(dice, scenario);
  scenario.mtu = dice.one_of({1500, 9000, 65535});
  scenario.weather.path_mtu = dice.one_of({1280, 1450, 1500, 4000});
  play(scenario);
}

/// The schedules of four other suites, with lanes and neighbours that use ordinary memory.
void run_lent_pages(std::uint64_t seed, Dice& dice, const Player& play) {
  const auto run = std::array{run_stalled_lanes, run_faults, run_entangled_faults, run_black_hole};
  run[seed % run.size()](seed, dice, [&](Scenario scenario) {
    scenario.forced_driver = seed % 3 == 2 ? Driver::ranks : Driver::lanes;
    scenario.lends_pages = true;
    return play(scenario);
  });
}

/// The schedules of four other suites, with steps whose members vote without an entry vote.
void run_sliced_sums(std::uint64_t seed, Dice& dice, const Player& play) {
  const auto run = std::array{run_weather, run_faults, run_entangled, run_entangled_faults};
  run[seed % run.size()](seed, dice, [&](Scenario scenario) {
    scenario.sums_in_slices = true;
    scenario.lends_pages = seed % 3 == 0;
    return play(scenario);
  });
}

/// The schedules of other suites, with plans that send parts of their blocks before they start.
void run_ready(std::uint64_t seed, Dice& dice, const Player& play) {
  const auto run = std::array{run_weather,          run_faults,        run_entangled,
                              run_entangled_faults, run_stalled_lanes, run_fabric};
  run[seed % run.size()](seed, dice, [&](Scenario scenario) {
    scenario.marks_ready = true;
    scenario.lends_pages = seed % 5 < 3;
    return play(scenario);
  });
}

/// The networks and faults of other suites, with halos between few collectives.
void run_halos(std::uint64_t seed, Dice& dice, const Player& play) {
  (seed % 2 == 0 ? run_weather : run_faults)(seed, dice, [&](Scenario scenario) {
    scenario.work = Scenario::Work::halos;
    return play(scenario);
  });
}

/// Teams of one rank on each node exchange side by side.
void run_pencils(std::uint64_t seed, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 9);
  Scenario scenario = draw_job(dice, nodes * dice.between(2, 5), nodes);
  scenario.work = Scenario::Work::pencils;
  scenario.forced_driver = Driver::lanes;
  scenario.lends_pages = dice.chance(0.5);
  if (dice.chance(0.7)) draw_weather(dice, scenario);
  if (seed % 4 != 0) {
    scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
    scenario.faults[0].armed_by *= 2;  // These scripts have more calls.
    if (dice.chance(0.3)) add_second_fault(dice, scenario);
  }
  play(scenario);
}

/// The same with blocks that ranks move, in several trains each.
void run_huge_pencils(std::uint64_t seed, Dice& dice, const Player& play) {
  run_pencils(seed, dice, [&](Scenario scenario) {
    scenario.forced_driver = Driver::automatic;
    scenario.forced_crowding = 2;
    scenario.call_bytes = std::uint64_t{128 << 10} * scenario.ranks() * scenario.nodes;
    scenario.mtu = std::max(scenario.mtu, 9000);
    scenario.rounds = 3;
    return play(scenario);
  });
}

/// The same with blocks on both sides of the size from which ranks move them.
void run_large_pencils(std::uint64_t seed, Dice& dice, const Player& play) {
  run_huge_pencils(seed, dice, [&](Scenario scenario) {
    scenario.call_bytes /= 8;
    return play(scenario);
  });
}

/// The suites that aim at the votes of the world, with those votes in the tellers.
void run_tellers(std::uint64_t seed, Dice& dice, const Player& play) {
  const auto run =
      std::array{run_dropped_plan, run_spent_vote,  run_late_decisions, run_crowded_alarm,
                 run_narrow_link,  run_queued_vote, run_hidden_decision};
  run[seed % run.size()](seed, dice, [&](Scenario scenario) {
    scenario.forced_driver = Driver::lanes;
    scenario.has_bystander = true;
    scenario.has_known_bugs = run[seed % run.size()] == run_hidden_decision;
    scenario.node_of.push_back(scenario.node_of[0]);
    return play(scenario);
  });
}

/// Teams change their radix from step to step, as their nodes measure the network.
void run_chosen_radix(std::uint64_t seed, Dice& dice, const Player& play) {
  const auto run = std::array{run_weather, run_faults, run_pencils, run_dropped_plan};
  run[seed % run.size()](seed, dice, [&](Scenario scenario) {
    scenario.radix = 0;
    return play(scenario);
  });
}

/// Replays one job with one kind of fault at each moment of one node in turn, from its first vote
/// to its last datagram. With six nodes at radix 2, the victims have different places in a vote.
void run_moments(std::uint64_t seed, Dice& dice, const Player& play) {
  constexpr int kNodes = 6;
  constexpr std::array kVictims = {0, 2, 3};
  Scenario scenario = draw_job(dice, kNodes + 2, kNodes);
  scenario.radix = 2;
  scenario.work = Scenario::Work::one_of_each_phase;
  scenario.rounds = dice.between(2, 3);
  scenario.call_bytes = 4 << 10;
  scenario.longest_think = 100us;
  scenario.weather.loss = dice.one_of({0.0, 0.02});
  Fault fault = draw_fault(dice, scenario, static_cast<Type>(seed / 3 % Fault::kTypes));
  const int victim = kVictims[seed % 3];
  fault.rank = std::ranges::find(scenario.node_of, victim) - scenario.node_of.begin();
  fault.other = (victim + dice.between(1, kNodes - 1)) % kNodes;
  fault.armed_by = 0;
  for (fault.moment = 0;; ++fault.moment) {
    scenario.faults = {fault};
    if (seed / 3 / Fault::kTypes % 2 == 1) add_second_fault(dice, scenario);
    if (play(scenario).faults == 0) return;
  }
}

/// Node 0 is out of touch for a moment, perhaps with a decision that nobody else knows. A rank
/// dies meanwhile, and node 0 comes back about when the others finish settling.
void run_latecomer(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(3, 8);
  Scenario scenario = draw_job(dice, nodes, nodes);
  scenario.work = Scenario::Work::one_of_each_phase;
  scenario.rounds = 2;
  scenario.call_bytes = 4 << 10;
  scenario.weather = {.jitter = 30ms, .reorder = 1, .loss = dice.one_of({0.0, 0.1})};
  const int root = std::ranges::find(scenario.node_of, 0) - scenario.node_of.begin();
  const Duration around = dice.one_of({300ms, 600ms, 600ms});
  scenario.faults = {
      {.type = dice.one_of({Type::pause_engine, Type::pause_node, Type::cut_node}),
       .rank = root,
       .length = around - 40ms + dice.up_to(140ms),
       .armed_by = 2,
       .moment = dice.below(12 * nodes)},
      {.type = Type::crash_rank, .rank = (root + dice.between(1, nodes - 1)) % nodes}};
  play(scenario);
}

/// Every datagram comes twice, the copy up to seconds later. A short pause puts heartbeats, probes
/// and their answers on the wire before the fault, and their copies must not hide it.
void run_echoes(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  const int nodes = dice.between(2, 4);
  Scenario scenario = draw_job(dice, 2 * nodes, nodes);
  scenario.call_bytes = 64 << 10;
  scenario.weather.duplicate = 1;
  Fault pause = draw_fault(dice, scenario, Type::pause_engine);
  pause.length = dice.up_to(2s);
  pause.armed_by = 0;
  scenario.faults = {pause, draw_fault(dice, scenario, draw_fault_type(dice))};
  play(scenario);
}

void run_sizes(std::uint64_t seed, Dice& dice, const Player& play) {
  const int ranks = static_cast<int>(seed % 100) + 1;
  Scenario scenario = draw_job(dice, ranks, dice.chance(0.1) ? ranks : dice.scale(ranks));
  scenario.rounds = 4;
  draw_weather(dice, scenario);
  if (seed / 100 % 2 == 1) scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
  play(scenario);
}

void run_large(std::uint64_t seed, Dice& dice, const Player& play) {
  constexpr std::array kRanks = {1023, 1024, 1025, 4096};
  const int ranks = kRanks[seed % 4];
  Scenario scenario = draw_job(dice, ranks, ranks == 4096 ? 256 : (ranks + 15) / 16);
  scenario.lanes = std::min(scenario.lanes, 2);
  scenario.rounds = 3;
  scenario.most_blocks = 1 << 17;
  if (ranks == 1024) {
    scenario.work = Scenario::Work::one_of_each_phase;
    scenario.rounds = 2;
  }
  scenario.weather.loss = 0.01;
  scenario.weather.duplicate = 0.01;
  if (seed / 4 % 2 == 1) scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
  play(scenario);
}

/// The most ranks that a job may have, as 128 nodes of 128 and as 1,024 of 16.
void run_largest(std::uint64_t seed, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, kMaxRanks, seed % 2 == 0 ? 128 : kMaxNodes);
  scenario.lanes = std::min(scenario.lanes, 2);
  scenario.rounds = 3;
  scenario.most_blocks = 1 << 17;
  scenario.weather.loss = 0.01;
  scenario.weather.duplicate = 0.01;
  if (seed / 2 % 2 == 1) scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
  play(scenario);
}

/// More than 4 GiB through one connection, which is where the credit fields of a header wrap.
void run_long_haul(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = draw_job(dice, 2, 2);
  scenario.work = Scenario::Work::long_haul;
  scenario.mtu = 9000;
  scenario.call_bytes = 512 << 10;
  scenario.longest_think = 100us;
  scenario.weather.delay = 20us;
  scenario.rounds = 16'500;
  scenario.weather.loss = 0.001;
  scenario.weather.duplicate = 0.001;
  play(scenario);
}

/// Without loss, reordering alone must not cause resends.
void run_calm(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  Scenario scenario = dice.chance(0.2) ? draw_job(dice, 32, 32) : draw_small_job(dice);
  scenario.credit_bytes = std::max<std::uint64_t>(scenario.credit_bytes, 212'992 / 2);
  scenario.weather.reorder = dice.one_of({0.01, 1.0});
  scenario.weather.stall = dice.one_of({0.0, 0.1});
  scenario.call_bytes = dice.one_of({400 << 10, 4 << 20});
  scenario.rounds = 10;
  expect_few_resends(scenario, play);
}

/// In each round of a step's two votes, a node hears from at most k - 1 others. It then sends two
/// deposits.
void run_tree(std::uint64_t seed, Dice& dice, const Player& play) {
  const int nodes = 2 << seed % 8;
  Scenario scenario = draw_job(dice, 2 * nodes, nodes);
  scenario.radix = 2 << seed / 8 % 3;
  scenario.work = Scenario::Work::world_steps;
  scenario.rounds = 10;
  scenario.call_bytes = 4 << 10;
  const Outcome with_steps = play(scenario);
  scenario.rounds = 0;
  const Outcome without = play(scenario);
  if ((with_steps.most_deposits - without.most_deposits) / 10 > (nodes > 2 ? 2U : 0U))
    throw Violation("a node deposits a decision more than twice");
  const std::uint64_t per_step = (with_steps.most_tree_messages - without.most_tree_messages) / 10;
  std::uint64_t levels = 0;
  for (int reach = 1; reach < nodes; reach *= scenario.radix) ++levels;
  fmt::print("tree: {} nodes, radix {}: {} messages a step at the busiest engine\n", nodes,
             scenario.radix, per_step);
  if (per_step == 0 || per_step > 2 * levels * (scenario.radix - 1)) {
    throw Violation("tree messages do not grow like log N");
  }
}

/// A seed replays exactly, and other timing changes no bit of any reduction.
void run_replay(std::uint64_t seed, Dice& dice, const Player& play) {
  Scenario scenario = draw_small_job(dice);
  draw_weather(dice, scenario);
  if (seed % 2 == 1) scenario.faults = {draw_fault(dice, scenario, draw_fault_type(dice))};
  const Outcome first = play(scenario);
  if (play(scenario).digest != first.digest) throw Violation("the replay differs");
  ++scenario.timing_seed;
  const Outcome other = play(scenario);
  if (other.digest == first.digest) throw Violation("the digest misses a change of timing");
  if (scenario.faults.empty() && other.reductions_digest != first.reductions_digest) {
    throw Violation("a reduction depends on timing");
  }
}

/// Under loss, what the engines hold must not grow with the steps.
void run_memory(std::uint64_t /*seed*/, Dice& dice, const Player& play) {
  // Of all engines together, for queues that are still finding their depth.
  constexpr std::uint64_t kBytesPerStep = 8;
  Scenario scenario = draw_job(dice, 6, 3);
  scenario.beyond_4_gib = false;
  scenario.work = Scenario::Work::soak;
  scenario.call_bytes = 8 << 10;
  scenario.longest_think = 100us;
  scenario.weather = {.delay = 250us, .jitter = 3ms, .reorder = 1, .loss = 0.03, .duplicate = 0.01};
  scenario.rounds = 1000;
  const Outcome early = play(scenario);
  scenario.rounds = 6000;
  const Outcome late = play(scenario);
  if (early.engine_bytes == 0) throw Violation("this allocator does not report what is in use");
  if (late.engine_bytes <= early.engine_bytes + kBytesPerStep * (late.steps - early.steps)) return;
  throw Violation("memory: the engines hold {} bytes after {} steps, but {} after {}",
                  early.engine_bytes, early.steps, late.engine_bytes, late.steps);
}

// See late-errors-behind-slow-port.md, lossy-verdict-is-late.md and hidden-queue.md in
// journal/bugs.
constexpr Suite::Known kLate = {"had no error"};
constexpr Suite::Known kLateOrWrong = {kLate[0], "was given the wrong cause"};
constexpr Suite::Known kLateWrongOrSplit = {kLate[0], kLateOrWrong[1],
                                            "P6: call 2 (barrier) succeeded on rank 0 but failed"};
constexpr Suite::Known kEnds = {"P7: rank"};
constexpr auto kSuites = std::to_array<Suite>({
    {"largest", 0, run_largest},
    {"large", 24, run_large},
    {"long_haul", 1, run_long_haul},
    {"overhead", 16, run_overhead},
    {"short_queue", 400, run_short_queue},
    {"full_ports", 100, run_full_ports},
    {"marking_ports", 100, run_marking_ports},
    {"full_port_faults", 2000, run_full_port_faults},
    {"card_speeds", 200, run_card_speeds},
    {"bonds", 50, run_bonds},
    {"last_card", 1000, run_last_card},
    {"returning_card", 100, run_returning_card},
    {"memory", 16, run_memory},
    {"moments", 8 * 3 * Fault::kTypes, run_moments},
    {"tree", 24, run_tree},
    {"sizes", 3000, run_sizes},
    {"calm", 500, run_calm},
    {"replay", 500, run_replay},
    {"latecomer", 10'000, run_latecomer},
    {"echoes", 5000, run_echoes},
    {"staggered", 5000, run_staggered},
    {"lossy_cut", 5000, run_lossy_cut},
    {"slow", 10'000, run_slow},
    {"faults", 40'000, run_faults},
    {"single_fault", 10'000, run_single_fault},
    {"dying_node", 2000, run_dying_node},
    {"late_engines", 2000, run_late_engines},
    {"dying_in_overflow", 1000, run_dying_in_overflow, kLate, 1, 5500ms},
    {"overlaps", 40'000, run_overlaps},
    {"in_turn", 20'000, run_in_turn},
    {"strays_in_turn", 2000, run_strays_in_turn, kLate, 8, 7500ms},
    {"lossy_dead_link", 2000, run_lossy_dead_link},
    {"short_respites", 20'000, run_short_respites},
    {"cuts_at_leaving", 2000, run_cuts_at_leaving},
    {"crowded_alarm", 2000, run_crowded_alarm},
    {"late_decisions", 2000, run_late_decisions},
    {"entangled", 20'000, run_entangled},
    {"entangled_faults", 20'000, run_entangled_faults},
    {"narrow_link", 1000, run_narrow_link},
    {"tiny_link", 1000, run_tiny_link},
    {"spent_vote", 500, run_spent_vote},
    {"spent_vote_beside_wait", 500, run_spent_vote_beside_wait},
    {"dropped_plan", 2000, run_dropped_plan},
    {"black_hole", 3000, run_black_hole},
    {"uplink", 1000, run_uplink},
    {"shallow_port", 200, run_shallow_port, kEnds, 2},
    {"slow_port", 500, run_slow_port},
    {"slow_port_faults", 2000, run_slow_port_faults, kLateOrWrong, 3},
    {"slow_port_pause", 2000, run_slow_port_pause},
    {"slow_verdict", 2000, run_slow_verdict},
    {"lossy_verdict", 2000, run_lossy_verdict, kLate, 6, 5200ms},
    {"shallow_verdict", 500, run_shallow_verdict, kLate, 190, 7600ms},
    {"choked_verdict", 400, run_choked_verdict<400'000>, kLate, 290, 7s},
    {"choked_verdict_200", 200, run_choked_verdict<200'000>, kLate, 197, 10s},
    {"choked_verdict_100", 200, run_choked_verdict<100'000>, kLate, 200, 12s},
    {"choked_verdict_64", 200, run_choked_verdict<64'000>, kLate, 200, 14s},
    {"choked_verdict_24", 0, run_choked_verdict<24'000>},
    {"choked_verdict_16", 0, run_choked_verdict<16'000>},
    {"choked_return", 200, run_choked_return, kLate, 42, 8s},
    {"policed_verdict", 200, run_policed_verdict, kLate, 125, 12s},
    {"long_path", 5000, run_long_path},
    {"long_path_in_time", 500, run_long_path_in_time, kLate, 150, 22s},
    {"long_confirmation", 3000, run_long_confirmation},
    {"lossy_confirmation", 2000, run_lossy_confirmation<5>, kLate, 14},
    {"lossy_confirmation_20", 2000, run_lossy_confirmation<20>, kLate, 6},
    {"starved_verdict", 3000, run_starved_verdict, kLate, 3},
    {"far_apart", 200, run_far_apart},
    {"lost_contacts", 1000, run_lost_contacts},
    {"slow_silence", 2000, run_slow_silence, kLate, 14},
    {"links_in_overload", 1000, run_links_in_overload, kLate, 3},
    {"hidden_queue_cut", 1000, run_hidden_queue_cut, kLateOrWrong, 10},
    {"hidden_queue_pause", 2000, run_hidden_queue_pause, kEnds, 8},
    {"queued_vote_lost_node", 2000, run_queued_vote_lost_node, kLateOrWrong, 10},
    {"hidden_vote", 500, run_hidden_vote, kLateOrWrong, 90, 20s},
    {"hidden_vote_of_many", 500, run_hidden_vote_of_many, kLateOrWrong, 225, 20s},
    {"hidden_decision", 3000, run_hidden_decision, kLateOrWrong, 10},
    {"hidden_verdict", 500, run_hidden_verdict, kLateWrongOrSplit, 300},
    {"queued_vote", 10'000, run_queued_vote},
    {"suspension", 2000, run_suspension},
    {"slices", 1000, run_slices},
    {"late_echo", 2000, run_late_echo},
    {"latest_echo", 1000, run_latest_echo},
    {"returning_engine", 3000, run_returning_engine, kLate, 6, 5130ms},
    {"lost_in_turn", 2000, run_lost_in_turn},
    {"started_plan_dropped", 2000, run_started_plan_dropped},
    {"lossy_respites", 1000, run_lossy_respites},
    {"deaf_at_leaving", 2000, run_deaf_at_leaving},
    {"growing_queue", 500, run_growing_queue},
    {"unseen_verdict", 0, run_unseen_verdict},
    {"distant_spent_vote", 0, run_distant_spent_vote},
    {"sparse_queue", 0, run_sparse_queue},
    {"unwatched_respites", 0, run_unwatched_respites},
    {"long_lossy_dead_link", 0, run_long_lossy_dead_link},
    {"short_queue_resends", 0, run_short_queue_resends},
    {"lossiest_verdict", 0, run_lossiest_verdict},
    {"pause_hides_queue", 0, run_pause_hides_queue},
    {"crawling_step", 0, run_crawling_step},
    {"calm_bursts", 0, run_calm_bursts},
    {"prompt", 2000, run_prompt},
    {"stalled_lanes", 10'000, run_stalled_lanes},
    {"fabric", 10'000, run_fabric},
    {"fabric_faults", 10'000, run_fabric_faults},
    {"dead_fabric", 5000, run_dead_fabric},
    {"fabric_cuts", 5000, run_fabric_cuts},
    {"fabric_detours", 5000, run_fabric_detours},
    {"unrenewed_cuts", 1000, run_unrenewed_cuts},
    {"spoilt_rings", 2000, run_spoilt_rings},
    {"calm_fabric", 2000, run_calm_fabric},
    {"lent_pages", 20'000, run_lent_pages},
    {"halos", 10'000, run_halos},
    {"ready", 20'000, run_ready},
    {"sliced_sums", 20'000, run_sliced_sums},
    {"pencils", 20'000, run_pencils},
    {"huge_pencils", 2000, run_huge_pencils},
    {"large_pencils", 4000, run_large_pencils},
    {"chosen_radix", 20'000, run_chosen_radix},
    {"tellers", 7000, run_tellers, kLateOrWrong, 3},
    {"failing_cards", 20'000, run_failing_cards},
    {"cards_and_faults", 20'000, run_cards_and_faults},
    {"dead_paths", 10'000, run_dead_paths},
    {"busy", 1000, run_busy},
    {"weather", 30'000, run_weather},
});

}  // namespace

std::span<const Suite> suites() { return kSuites; }

}  // namespace landfall::sim
