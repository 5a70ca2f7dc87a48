#pragma once

#include "memory.hpp"
#include "script.hpp"

namespace landfall::directed {

using NodeList = std::vector<int>;

/// What the ranks of a directed job do between joining and leaving, written by node. Each call
/// appends to the programs of the ranks that it concerns.
class Program {
 public:
  static constexpr int kJoin = 0;

  /// With `whole_nodes` all ranks of a node take part in its steps, and otherwise only the first.
  Program(const sim::Scenario& scenario, bool whole_nodes);

  // Each returns a step, in a team of its own, for start() and finish().
  int barrier(const NodeList& team);
  /// Of as many values as fit in a vote.
  int sum(const NodeList& team);
  /// The first of `team` is the root. Up to `bytes` go from one node to another.
  int exchange(const NodeList& team, Pattern pattern, std::uint64_t bytes = 8 << 10);

  /// All its members then have that kind of memory. Otherwise the seed decides.
  void set_memory(int step, sim::Memory::Kind kind);

  void start(int step);
  void finish(int step);
  /// Starts and finishes it.
  int run(int step);
  void put(int from, int to, std::uint64_t bytes);
  /// The ranks of `node` compute until the director gives `cue`.
  void await(int node, int cue);
  void compute(Duration time);

  const sim::Script& script() const { return script_; }
  /// With the leaving.
  sim::Script finished() const;

 private:
  using Type = sim::Instruction::Type;

  int add(const NodeList& team, Operation operation);
  void emit(int step, Type type);

  const sim::Scenario& scenario_;
  bool whole_nodes_;
  sim::Script script_;
};

}  // namespace landfall::directed
