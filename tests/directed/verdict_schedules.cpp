#include "schedules.hpp"

namespace landfall::directed {
namespace {

constexpr int kHolder = 0;
constexpr int kAsker = 1;

/// Two survivors differ on some steps: the holder has decided them, and the asker has not.
struct Doubt {
  int asker = kAsker;
  int steps = 1;
  bool has_sums = false;       ///< So that each decision fills a datagram.
  bool is_confirmed = true;    ///< If not, the holder has yet to show them to its ranks.
  bool awaits_victim = false;  ///< Both have voted in a further step, which nobody can decide.
};

/// The last node crashes, and the votes to the asker are lost. Returns the crash.
const Event& sow(Play& play, const Doubt& doubt) {
  const int victim = play.nodes() - 1;
  // By then all know how long the paths are.
  Event& crash = play.later(play.all_joined(), 2s).then([&play, victim] { play.crash(victim); });
  for (const int node : {kHolder, doubt.asker, victim}) play.program.await(node, crash.number);

  std::vector<int> steps;
  if (!doubt.is_confirmed)
    steps.push_back(play.program.exchange({kHolder, victim}, Pattern::scatter, 32 << 10));
  const NodeList pair = {kHolder, doubt.asker};
  for (int left = doubt.steps; left > 0; --left)
    steps.push_back(doubt.has_sums ? play.program.sum(pair) : play.program.barrier(pair));
  const int last = steps.back();
  if (doubt.is_confirmed) {
    play.passed(last, kHolder);
  } else {
    play.watch("the holder's confirmations", [&play, last](const Sent& sent) {
      return play.is_of(sent, last) && sent.vote->phase == Phase::confirmation;
    });
  }
  play.drop("the votes to the asker",
            [doubt](const Sent& sent) {
              return sent.kind == Kind::message && sent.to == doubt.asker;
            })
      .from(crash);
  if (doubt.awaits_victim) steps.push_back(play.program.barrier({kHolder, doubt.asker, victim}));
  for (const int step : steps) play.program.start(step);
  for (const int step : steps) play.program.finish(step);
  // A vote to leave would be one more step in doubt.
  play.program.compute(25s);
  return crash;
}

void draw_delay(Play& play, Duration least, Duration most) {
  play.scenario.weather.delay = least + play.dice.up_to(most - least);
}

bool is_alarm(const Sent& sent) { return sent.kind == Kind::alarm; }
bool is_summary(const Sent& sent) { return sent.alarm && sent.alarm->state; }
bool is_echo(const Sent& sent) { return is_summary(sent) && sent.alarm->summary.echo != 0; }
bool is_parting(const Sent& sent) { return is_summary(sent) && sent.alarm->summary.is_last != 0; }
bool is_decision(const Alarm::Step& step) { return step.decision.has_value(); }

bool has_decision(const Sent& sent) {
  // Only steps are cut into fragments.
  return is_alarm(sent) && (!sent.alarm || std::ranges::any_of(sent.alarm->steps, is_decision));
}

Play::Filter sent_by(int node, bool (*is)(const Sent&)) {
  return [=](const Sent& sent) { return sent.from == node && is(sent); };
}

/// Loses each datagram to the asker with a decision that has yet to be sent more than `times`.
void drop_first_copies(Play& play, int times) {
  play.drop("the first copies of the decisions",
            [times, copies = std::map<StepId, int>()](const Sent& sent) mutable {
              if (sent.from != kHolder || sent.to != kAsker || !has_decision(sent)) return false;
              if (!sent.alarm) return true;
              bool is_early = false;
              for (const Alarm::Step& step : sent.alarm->steps)
                is_early |= is_decision(step) && ++copies[step.id] <= times;
              return is_early;
            });
}

void starve(const Play& play, int node, Duration time) {
  play.strike({.type = sim::Fault::Type::pause_engine,
               .rank = node,
               .length = time,
               .is_starvation = true});
}

void starve_rank(const Play& play, int node, Duration time) {
  play.strike(
      {.type = sim::Fault::Type::pause_rank, .rank = node, .length = time, .is_starvation = true});
}

// Long paths, on which the alarm comes only with the lease.

/// The decision takes longer than the verdict has left.
void far_decision(Play& play) {
  draw_delay(play, 500ms, 1500ms);
  sow(play, {});
}

/// The same between nodes that are not each other's contacts.
void relayed_decision(Play& play) {
  draw_delay(play, 500ms, 1500ms);
  sow(play, {.asker = 3, .is_confirmed = play.dice.chance(0.5)});
}

/// The holder hears the asker's question, and only much later that its own answer has come.
void question_before_echo(Play& play) {
  draw_delay(play, 160ms, 240ms);
  sow(play, {.is_confirmed = false});
  play.delay("the asker's echoes", sent_by(kAsker, is_echo))
      .until(play.later(play.halted(kHolder), 700ms));
}

void drop_decisions_until_parting(Play& play) {
  const Event& parting = *play.watch("the holder's last words", sent_by(kHolder, is_parting)).first;
  play.drop("the decisions", sent_by(kHolder, has_decision)).until(parting);
}

/// The holder has nothing to wait for, and settles before it can know that no decision came
/// through.
void decision_lost_until_parting(Play& play) {
  draw_delay(play, 160ms, 240ms);
  sow(play, {});
  drop_decisions_until_parting(play);
  play.drop("the asker's echoes", sent_by(kAsker, is_echo));
}

/// It even settles before it has heard the asker, and so repeats nothing. This is an open bug.
void far_decision_lost(Play& play) {
  draw_delay(play, 600ms, 1500ms);
  sow(play, {});
  drop_decisions_until_parting(play);
}

/// The asker takes an unconfirmed decision and settles. All its echoes up to then are lost.
void echoes_lost_until_parting(Play& play) {
  draw_delay(play, 500ms, 1500ms);
  sow(play, {.is_confirmed = false});
  play.drop("the asker's last words",
            [](const Sent& sent) {
              return sent.from == kAsker && sent.to == kHolder && is_parting(sent);
            })
      .at_most(1);
  play.drop("its other echoes", [](const Sent& sent) {
    return sent.from == kAsker && is_echo(sent) && !is_parting(sent);
  });
}

/// The asker gets the holder's steps but not its summaries, so both hold one state without an echo.
void verdict_stands_before_echo(Play& play) {
  draw_delay(play, 500ms, 1000ms);
  sow(play, {.is_confirmed = false, .awaits_victim = true});
  Rule& loss = play.drop("the holder's summaries", sent_by(kHolder, is_summary));
  loss.until(play.later(*loss.first, 600ms));
}

/// The steps are too many to go with every flood, and word of their loss takes too long.
void first_of_many_decisions_lost(Play& play) {
  draw_delay(play, 500ms, 1500ms);
  sow(play, {.steps = 6});
  drop_first_copies(play, 1);
}

/// The holder's engine loses its core as it halts.
void starved_holder(Play& play) {
  draw_delay(play, 200ms, 650ms);
  sow(play, {});
  play.halted(kHolder).then([&play] { starve(play, kHolder, 600ms); });
}

// Short paths, near the deadline.

/// Lost heartbeats prevent the early alarm, so the lease raises it 0.2 s before the deadline.
void put_off_alarm(Play& play, const Event& crash) {
  play.drop("the heartbeats",
            [&play](const Sent& sent) {
              return sent.kind == Kind::heartbeat && !play.has_halted(sent.from);
            })
      .from(play.later(crash, 2900ms));
}

/// After its first echo, no alarm of the holder arrives until `end`, and no decision before.
void interrupt_holder(Play& play, const std::function<const Event&(const Event& echo)>& end) {
  // A swapped flood would start repairs, and so many gaps would choke the verdict.
  play.scenario.weather.reorder = 0;
  const Event& echo = *play.watch("the holder's echoes", sent_by(kHolder, is_echo)).first;
  const Event& resume = end(echo);
  play.delay("the decisions", sent_by(kHolder, has_decision)).until(resume);
  play.delay("the holder's further alarms", sent_by(kHolder, is_alarm)).from(echo).until(resume);
}

/// The holder's first word comes after the asker's deadline.
void late_first_echo(Play& play) {
  draw_delay(play, 1ms, 40ms);
  put_off_alarm(play, sow(play, {}));
  play.delay("the holder's alarms", sent_by(kHolder, is_alarm))
      .until(play.later(play.halted(kAsker), 300ms - play.scenario.weather.delay));
}

/// Nothing of the holder's verdict arrives before its fourth echo.
void first_echoes_lost(Play& play) {
  draw_delay(play, 90ms, 140ms);
  put_off_alarm(play, sow(play, {}));
  const Rule& echoes = play.drop("the holder's echoes", sent_by(kHolder, is_echo)).at_most(3);
  play.drop("its other alarms", sent_by(kHolder, is_alarm))
      .until(play.when("three echoes are lost", [&echoes] { return echoes.hits == 3; }));
}

/// Two survivors still talk when the holder's first word comes, later than a member may be silent.
void late_first_answer(Play& play) {
  draw_delay(play, 110ms, 140ms);
  put_off_alarm(play, sow(play, {}));
  const Event& halt = play.when("the others have halted",
                                [&play] { return play.has_halted(1) && play.has_halted(2); });
  play.delay("the holder's alarms and heartbeats",
             [](const Sent& sent) { return sent.from == kHolder && sent.is_of_engine; })
      .from(play.halted(kHolder))
      .until(play.later(halt, 370ms - play.scenario.weather.delay));
}

/// Only the holder's heartbeats arrive, until latecomers are refused.
void floods_lost_among_heartbeats(Play& play) {
  draw_delay(play, 1ms, 20ms);
  sow(play, {});
  interrupt_holder(play, [&](const Event& /*echo*/) -> const Event& {
    return play.later(play.halted(kAsker), 1s);
  });
}

/// Past the deadline the holder falls silent, for longer than a gap between floods but not by a
/// trip.
void lull_of_a_trip(Play& play) {
  draw_delay(play, 110ms, 140ms);
  put_off_alarm(play, sow(play, {}));
  interrupt_holder(play,
                   [&](const Event& echo) -> const Event& { return play.later(echo, 220ms); });
}

/// The decision sets out at the last moment of the asker's verdict, which this returns.
Event& hold_news(Play& play) {
  draw_delay(play, 20us, 1ms);
  sow(play, {});
  const auto age = [&play] { return play.status(kAsker).beat.load().age_ms * 1ms; };
  const auto due = std::make_shared<const Event*>();
  Event& near = play.when("the asker's deadline is near", [age] { return age() >= 4300ms; });
  near.then([&play, &near, age, due] { *due = &play.later(near, 4590ms - age()); });
  Event& news =
      play.when("it is all but due", [due] { return *due != nullptr && (*due)->has_happened(); });
  interrupt_holder(play, [&](const Event& /*echo*/) -> const Event& { return news; });
  return news;
}

/// It puts the verdict off. The asker's engine then misses the beats that would tell its ranks.
void news_at_deadline(Play& play) {
  const Event& news = hold_news(play);
  play.later(news, play.scenario.weather.delay + 1ms).then([&play] {
    starve(play, kAsker, 280ms);
  });
}

/// The engine loses its core just before it comes, and the ranks give up. This is an open bug.
void starved_at_deadline(Play& play) {
  hold_news(play).then([&play] { starve(play, kAsker, 280ms); });
}

/// One try in each round trip would take far too long.
void decisions_lost_again_and_again(Play& play) {
  draw_delay(play, 90ms, 110ms);
  put_off_alarm(play, sow(play, {.steps = 12, .has_sums = true}));
  play.drop("every third summary", [count = 0](const Sent& sent) mutable {
    return sent.to == kAsker && is_summary(sent) && ++count % 3 == 0;
  });
  drop_first_copies(play, 4);
}

// Ports that the verdict itself fills.

/// The holder's way out slows down as it halts, so its decisions build a queue that nobody knew of.
void decisions_behind_slow_port(Play& play) {
  draw_delay(play, 20us, 2ms);
  put_off_alarm(play, sow(play, {.steps = 30, .has_sums = true}));
  play.halted(kHolder).then([&play] { play.scenario.weather.slow_rate_out = 200'000; });
}

/// All ports slow down `time` after the crash.
void narrow_ports(Play& play, int sums, Duration time, std::uint64_t rate, std::uint64_t room) {
  draw_delay(play, 1ms, 40ms);
  play.later(sow(play, {.steps = sums, .has_sums = true}), time).then([&play, rate, room] {
    play.scenario.weather.port_rate = rate;
    play.scenario.weather.port_room = room;
  });
}

/// Sent to all contacts at the usual pace, the decisions would overflow the ports for ever.
void choked_ports(Play& play) {
  narrow_ports(play, 60, 500ms, 200'000, 6000);
  play.known = "rank [0-9]+ had no error .* took ([5-9]|1[01])[.]";
}

/// The heartbeats alone overflow the ports, and the lease has run out when the alarm comes.
void heartbeats_fill_ports(Play& play) {
  narrow_ports(play, 1, 100ms, 16'000, 4000);
  play.known = "rank [0-9]+ had no error .* took [123]?[0-9][.]";
}

/// The same, with deeper queues that begin to fill only as the alarm is due. This is an open bug.
void heartbeats_hide_verdict(Play& play) { narrow_ports(play, 1, 3s, 16'000, 24'000); }

// A machine that dies.

/// A rank dies, and the rest of its node once its alarm is out. A silent node would take 3.6 s.
void dying_machine(Play& play) {
  const int victim = play.dice.between(0, play.nodes() - 1);
  const int witness = (victim + 1) % play.nodes();
  Event& crash = play.later(play.all_joined(), 1s).then([&play, victim] {
    play.strike({.type = sim::Fault::Type::crash_rank, .rank = victim});
  });
  play.halted(witness).then([&play, victim] { play.crash(victim); });
  play.drop("its further words",
            [victim](const Sent& sent) { return sent.from == victim && is_summary(sent); });
  for (const int node : play.all_nodes()) play.program.await(node, crash.number);
  play.program.run(play.program.barrier(play.all_nodes()));
  const Event& limit = play.later(crash, 3700ms);
  play.when("all survivors have an agreed verdict in time", [&play, &limit, victim] {
    return !limit.has_happened() && std::ranges::all_of(play.all_nodes(), [&](int node) {
      return node == victim || play.status(node).is_agreed.load();
    });
  });
  play.program.compute(5s);
}

/// In an old job a question has a date, which is before its vote, and not by much.
void dated_question(Play& play) {
  const NodeList pair = {kAsker, 2};
  Event& crash = play.later(play.all_joined(), 33s).then([&play] { play.crash(2); });
  for (const int node : play.all_nodes()) play.program.await(node, crash.number);
  play.program.run(play.program.barrier(pair));
  play.program.compute(6s);
  play.watch("the dated questions", [](const Sent& sent) {
    return sent.alarm && std::ranges::any_of(sent.alarm->steps, [](const Alarm::Step& step) {
             return step.voted_after > Time(32s) && step.voted_after < Time(33500ms);
           });
  });
}

// Busy cores.

/// A rank waits for a core, and its engine begins to just before the rank gets one.
void starved_in_turn(Play& play) {
  play.scenario.must_succeed = true;
  Event& first = play.later(play.all_joined(), 1s).then([&play] { starve_rank(play, 1, 1900ms); });
  play.later(first, 1850ms).then([&play] { starve(play, 1, 1900ms); });
  play.program.compute(7s);
}

/// A rank never gets its core, and another node dies, so that the verdict takes all its time.
void starved_for_good(Play& play) {
  Event& first = play.later(play.all_joined(), 1s).then([&play] { starve_rank(play, 1, 20s); });
  play.later(first, 2500ms).then([&play] { play.crash(2); });
  for (const int node : play.all_nodes()) play.program.await(node, first.number);
  play.program.run(play.program.barrier(play.all_nodes()));
}

// Leaving.

/// Node 0 leaves, and only node 1's engine learns so. It then gets the alarm of the deaf node 2.
void deaf_node_at_leaving(Play& play) {
  play.drop("the last votes to all but node 0", [](const Sent& sent) {
    return sent.vote && sent.vote->arguments.operation == Operation::leave &&
           sent.vote->round == 0 && !sent.is_of_engine && sent.to != 0;
  });
  play.drop("node 0's word to node 2", [](const Sent& sent) {
    return sent.from == 0 && sent.to == 2 && sent.is_of_engine && sent.kind != Kind::heartbeat;
  });
  play.drop("the alarms to node 0",
            [](const Sent& sent) { return is_alarm(sent) && sent.to == 0; });
  play.watch("node 0's word to node 1",
             [](const Sent& sent) {
               return sent.from == 0 && sent.to == 1 && sent.is_of_engine && sent.vote;
             })
      .first->then([&play] { play.strike({.type = sim::Fault::Type::cut_inbound, .rank = 2}); });
}

constexpr Schedule kSchedules[] = {
    {"far_decision", 3, 5, far_decision},
    {"relayed_decision", 6, 8, relayed_decision},
    {"question_before_echo", 3, 3, question_before_echo},
    {"decision_lost_until_parting", 3, 3, decision_lost_until_parting},
    {"far_decision_lost", 3, 3, far_decision_lost},
    {"echoes_lost_until_parting", 3, 3, echoes_lost_until_parting},
    {"verdict_stands_before_echo", 3, 3, verdict_stands_before_echo},
    {"first_of_many_decisions_lost", 3, 3, first_of_many_decisions_lost},
    {"starved_holder", 3, 3, starved_holder},
    {"late_first_echo", 3, 3, late_first_echo},
    {"first_echoes_lost", 3, 3, first_echoes_lost},
    {"late_first_answer", 4, 4, late_first_answer},
    {"floods_lost_among_heartbeats", 3, 3, floods_lost_among_heartbeats},
    {"lull_of_a_trip", 3, 3, lull_of_a_trip},
    {"news_at_deadline", 3, 3, news_at_deadline},
    {"starved_at_deadline", 3, 3, starved_at_deadline},
    {"decisions_lost_again_and_again", 3, 3, decisions_lost_again_and_again},
    {"decisions_behind_slow_port", 3, 3, decisions_behind_slow_port},
    {"choked_ports", 6, 8, choked_ports},
    {"heartbeats_fill_ports", 7, 7, heartbeats_fill_ports},
    {"heartbeats_hide_verdict", 7, 8, heartbeats_hide_verdict},
    {"dying_machine", 3, 16, dying_machine},
    {"dated_question", 3, 5, dated_question},
    {"starved_in_turn", 3, 9, starved_in_turn},
    {"starved_for_good", 4, 9, starved_for_good},
    {"deaf_node_at_leaving", 3, 3, deaf_node_at_leaving},
};

}  // namespace

std::span<const Schedule> verdict_schedules() { return kSchedules; }

}  // namespace landfall::directed
