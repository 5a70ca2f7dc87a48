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

constexpr Schedule kSchedules[] = {
    {"step_after_rest", 3, 9, step_after_rest},
    {"put_over_dead_link", 3, 9, put_over_dead_link},
};

}  // namespace

std::span<const Schedule> link_schedules() { return kSchedules; }

}  // namespace landfall::directed
