#include "schedules.hpp"

// See journal/needed-links.md.

namespace landfall::directed {
namespace {

/// The votes of nodes 0 and 1 cross, and their link dies before either is acknowledged. The job
/// then rests for longer than an error may take, and must end only in the next step of that pair.
void step_after_rest(Play& play) {
  const NodeList pair = {0, 1};
  const Event& begin = play.later(play.all_joined(), 100ms);
  for (const int node : pair) play.program.await(node, begin.number);
  const int step = play.program.run(play.program.barrier(pair));

  const auto hold_vote_of = [&](int node) -> Rule& {
    const auto is_vote = [&play, step, node](const Sent& sent) {
      return sent.from == node && play.is_of(sent, step);
    };
    return play.delay(fmt::format("node {}'s votes", node), is_vote).at_most(1);
  };
  Rule& one = hold_vote_of(0);
  Rule& other = hold_vote_of(1);
  const Event& cast = play.when("both have voted", [&] { return one.hits + other.hits == 2; });
  one.until(cast);
  other.until(cast);
  Event& passed = play.when("both have passed", [&play, step] {
    return play.has_passed(step, 0) && play.has_passed(step, 1);
  });
  Event& cut = play.later(passed, 100ms).then([&play] {
    play.strike({.type = sim::Fault::Type::cut_link, .rank = 0, .other = 1});
  });
  play.drop("their answers", [](const Sent& sent) { return !sent.is_of_engine; })
      .from(begin)
      .until(cut);

  const Event& end = play.later(cut, 6s);
  for (const int node : play.all_nodes()) play.program.await(node, end.number);
  play.program.run(play.program.barrier(pair));
  // That step inherits a third of the silence limit from the votes.
  const Event& limit = play.later(end, 2250ms);
  play.when("one of the pair has halted in time", [&play, &limit] {
    return !limit.has_happened() && (play.has_halted(0) || play.has_halted(1));
  });
}

/// Only a put crosses the dead link. Its source flushes it, while all other nodes compute.
void put_over_dead_link(Play& play) {
  play.scenario.credit_bytes = 4 << 20;  // Or it would wait before it is sent.
  Event& cut = play.later(play.all_joined(), 100ms).then([&play] {
    play.strike({.type = sim::Fault::Type::cut_link, .rank = 0, .other = 1});
  });
  const Event& end = play.later(cut, 8s);
  for (const int node : play.all_nodes()) play.program.await(node, (node == 0 ? cut : end).number);
  play.program.put(0, 1, 8);
}

/// The link between node 0 and any other dies, and `step` needs it. Returns the cut.
Event& need_dead_link(Play& play, int other, int step, Duration length) {
  Event& cut = play.later(play.all_joined(), 1s).then([&play, other, length] {
    play.strike({.type = sim::Fault::Type::cut_link, .rank = 0, .other = other, .length = length});
  });
  for (const int node : play.all_nodes()) play.program.await(node, cut.number);
  play.program.run(step);
  play.program.compute(10s);
  return cut;
}

void pause(Play& play, const Event& event, sim::Fault::Type type, int node, Duration length) {
  play.when("a pause begins", [&event] { return event.has_happened(); }).then([=, &play] {
    play.strike({.type = type, .rank = node, .length = length});
  });
}

/// Ranks at both its ends have harmless pauses meanwhile.
void dead_link_beside_pauses(Play& play) {
  const int other = play.dice.between(1, play.nodes() - 1);
  const int step = play.program.exchange({0, other}, Pattern::alltoall);
  const Event& cut = need_dead_link(play, other, step, sim::Fault::kForever);
  pause(play, play.later(cut, 1200ms), sim::Fault::Type::pause_rank, 0, 900ms);
  pause(play, play.later(cut, 2500ms), sim::Fault::Type::pause_rank, other, 1900ms);
  const Event& limit = play.later(cut, 4500ms);
  play.when("an end has halted in time", [&play, &limit, other] {
    return !limit.has_happened() && (play.has_halted(0) || play.has_halted(other));
  });
}

/// Between two harmless cuts, the link works only while one of its ends is paused. An earlier
/// pause has set the engines to test it.
template <sim::Fault::Type kPause>
void cuts_around_pause(Play& play) {
  play.scenario.must_succeed = true;
  play.scenario.forced_driver = Driver::ranks;  // Lanes would answer for a paused rank.
  const int other = play.dice.between(1, play.nodes() - 1);
  const Event& cut = need_dead_link(play, other, play.program.barrier({0, other}), 1900ms);
  pause(play, play.later(cut, 900ms), sim::Fault::Type::pause_rank, other, 500ms);
  pause(play, play.later(cut, 1700ms), kPause, other, 1s);
  play.later(cut, 2500ms).then([&play, other] {
    play.strike({.type = sim::Fault::Type::cut_link, .rank = 0, .other = other, .length = 1900ms});
  });
}

constexpr Schedule kSchedules[] = {
    {"step_after_rest", 3, 9, step_after_rest},
    {"put_over_dead_link", 3, 9, put_over_dead_link},
    {"dead_link_beside_pauses", 3, 16, dead_link_beside_pauses},
    {"cuts_around_rank_pause", 3, 16, cuts_around_pause<sim::Fault::Type::pause_rank>},
    {"cuts_around_node_pause", 3, 16, cuts_around_pause<sim::Fault::Type::pause_node>},
};

}  // namespace

std::span<const Schedule> link_schedules() { return kSchedules; }

}  // namespace landfall::directed
