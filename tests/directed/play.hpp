#pragma once

#include <deque>

#include "director.hpp"
#include "failure/alarm.hpp"
#include "program.hpp"

namespace landfall::directed {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

/// A datagram, as a rule sees it.
struct Sent {
  int from;  ///< Nodes.
  int to;
  int peer;  ///< A rank if it goes to a rank's socket, and otherwise the node.
  Kind kind;
  bool is_of_engine;                 ///< Between control threads.
  std::size_t bytes;                 ///< Of its payload.
  std::optional<VoteHeader> vote{};  ///< Also of a deposit or a receipt.
  std::optional<Alarm> alarm{};      ///< Empty for a fragment of one.
};

/// Something that must happen in a schedule, which fails otherwise.
struct Event {
  int number;
  std::string name;
  std::function<bool()> test;
  std::vector<std::function<void()>> actions{};
  Time at = kNever;

  bool has_happened() const { return at != kNever; }
  Event& then(std::function<void()> action) {
    actions.push_back(std::move(action));
    return *this;
  }
};

/// What befalls the datagrams that match. The schedule fails unless some do.
struct Rule {
  std::function<bool(const Sent&)> matches;
  sim::Director::Fate fate;
  Event* first = nullptr;  ///< The first match.
  const Event* begin = nullptr;
  const Event* end = nullptr;
  int most = INT_MAX;
  int hits = 0;
  std::size_t bytes = 0;  ///< Of their payloads.
  std::vector<std::pair<Time, std::function<void()>>> held{};

  Rule& from(const Event& event) { return begin = &event, *this; }
  /// What it has held then sets out, in order.
  Rule& until(const Event& event) { return end = &event, *this; }
  Rule& at_most(int count) { return most = count, *this; }
};

/// One directed schedule: a job, what its ranks do, and what happens to it at which event. The
/// seed draws only what must not matter: the radix, drivers, lanes, MTU, counters and all lags.
///
/// The judges hear of faults, and of how long datagrams were held, as of any queue. They do not
/// hear of drops, and so excuse nothing for them.
class Play final : public sim::Director, sim::Actor {
 public:
  using Filter = std::function<bool(const Sent&)>;

  Play(std::uint64_t seed, int least_nodes, int most_nodes);

  Event& when(std::string name, std::function<bool()> test);
  Event& later(const Event& event, Duration time);
  /// The step has succeeded on a rank of `node`.
  Event& passed(int step, int node);
  /// The same on all nodes.
  Event& all_passed(int step);
  Event& all_joined() { return all_passed(Program::kJoin); }
  Event& halted(int node);

  // The first of these rules that drops or holds a datagram is the last to see it.
  Rule& watch(std::string name, Filter filter) {
    return add(std::move(name), std::move(filter), Fate::pass);
  }
  Rule& drop(std::string name, Filter filter) {
    return add(std::move(name), std::move(filter), Fate::drop);
  }
  Rule& delay(std::string name, Filter filter) {
    return add(std::move(name), std::move(filter), Fate::hold);
  }

  /// For the actions of events. `fault.rank` is a node here.
  void strike(sim::Fault fault) const;
  void crash(int node) const { strike({.type = sim::Fault::Type::crash_node, .rank = node}); }

  int nodes() const { return scenario.nodes; }
  /// From 0 on.
  NodeList first_nodes(int count) const;
  NodeList all_nodes() const { return first_nodes(nodes()); }
  bool is_of(const Sent& sent, int step) const {
    return sent.vote && sent.vote->id == program.script().calls[step].id;
  }
  bool has_passed(int step, int node) const;
  bool has_halted(int node) const { return status(node).halt.load() != 0; }
  const NodeStatus& status(int node) const { return controls_.status(node); }

  /// Plays it, and returns the broken promise or the event that never came, if any.
  std::string perform(bool traced);

  sim::Dice dice;
  sim::Scenario scenario;
  Program program;
  /// A regular expression for violations of P4 that are open bugs. The judges look at P4 last.
  std::string known;

 private:
  sim::Script script() const override { return program.finished(); }
  void begin(Controls controls) override { controls_ = std::move(controls); }
  void on_moment() override;
  Fate on_send(int from, int to, int thread, const Outgoing& datagram) override;
  void hold(std::function<void()> release) override;
  bool has_given(int cue) const override { return events_[cue - 1].has_happened(); }
  void act() override { on_moment(); }

  Rule& add(std::string name, Filter filter, Fate fate);
  void note_returns();
  void release(Rule& rule) const;

  Controls controls_;
  std::deque<Event> events_;
  std::deque<Rule> rules_;
  Rule* holder_ = nullptr;
  std::vector<std::set<StepId>> open_;    ///< By rank, at the last look.
  std::vector<std::set<StepId>> passed_;  ///< By node.
};

}  // namespace landfall::directed
