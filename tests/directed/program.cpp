#include "program.hpp"

#include <algorithm>
#include <numeric>

namespace landfall::directed {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr std::uint64_t kAreaBytes = 264 << 10;
constexpr Duration kCuePeriod = 200us;

}  // namespace

Program::Program(const sim::Scenario& scenario, bool whole_nodes)
    : scenario_(scenario), whole_nodes_(whole_nodes) {
  script_.programs.resize(scenario.ranks());
  script_.area_bytes = kAreaBytes;
  script_.heap_bytes = round_up(script_.chatter_area(), kCacheLine);
  std::vector<int>& world = script_.teams.emplace_back(scenario.ranks());
  std::iota(world.begin(), world.end(), 0);
  script_.calls.push_back(
      {.id = {1, scenario.first_step}, .arguments = {.operation = Operation::join}});
  run(kJoin);
}

int Program::add(const NodeList& team, Operation operation) {
  std::vector<int> ranks;
  for (const int node : team) {
    for (int rank = 0; rank < scenario_.ranks(); ++rank) {
      if (scenario_.node_of[rank] == node && (whole_nodes_ || rank == scenario_.rank_on(node)))
        ranks.push_back(rank);
    }
  }
  const auto known = std::ranges::find(script_.teams, ranks);
  const auto index = static_cast<int>(known - script_.teams.begin());
  if (known == script_.teams.end()) script_.teams.push_back(ranks);
  const std::size_t step = script_.calls.size();
  script_.calls.push_back({.team = index,
                           .id = {step + 1, scenario_.first_step},
                           .arguments = {.operation = operation},
                           .seed = hash_of(scenario_.script_seed, step)});
  return static_cast<int>(step);
}

int Program::barrier(const NodeList& team) { return add(team, Operation::barrier); }

int Program::sum(const NodeList& team) {
  const int step = add(team, Operation::allreduce);
  sim::Call& call = script_.calls[step];
  call.arguments.scalar = Scalar::i64;
  call.arguments.reduction = Reduction::sum;
  call.set_vote_bytes(kMaxVoteValues);
  return step;
}

int Program::exchange(const NodeList& team, Pattern pattern, std::uint64_t bytes) {
  const int step = add(team, operation_of(pattern));
  const std::uint64_t locals = script_.teams[script_.calls[step].team].size() / team.size();
  script_.calls[step].arguments.bytes =
      bytes / locals / (pattern == Pattern::alltoall ? locals : 1);
  script_.calls[step].receive_area = 1;
  return step;
}

void Program::set_memory(int step, sim::Memory::Kind kind) {
  std::uint64_t& seed = script_.calls[step].seed;
  while (seed % 2 != 0 || sim::memory_of(seed, 0) != kind) ++seed;
}

void Program::emit(int step, Type type) {
  for (const int rank : script_.teams[script_.calls[step].team])
    script_.programs[rank].push_back({type, step});
}

void Program::start(int step) {
  emit(step, Type::open);
  if (script_.calls[step].moves_blocks()) emit(step, Type::start);
}

void Program::finish(int step) {
  emit(step, Type::wait);
  if (script_.calls[step].moves_blocks()) emit(step, Type::read);
}

int Program::run(int step) {
  start(step);
  finish(step);
  return step;
}

void Program::put(int from, int to, std::uint64_t bytes) {
  const int source = scenario_.rank_on(from);
  const auto letter = static_cast<int>(script_.letters.size());
  script_.letters.push_back({source,
                             scenario_.rank_on(to),
                             script_.heap_bytes,
                             bytes,
                             {{{0, bytes}, bytes}},
                             script_.private_bytes});
  script_.heap_bytes += kCacheLine + round_up(bytes, kCacheLine);
  script_.private_bytes += 2 * bytes;
  script_.programs[source].push_back({Type::put, letter, 1});
}

void Program::await(int node, int cue) {
  for (int rank = 0; rank < scenario_.ranks(); ++rank) {
    if (scenario_.node_of[rank] == node)
      script_.programs[rank].push_back({Type::think, cue, kCuePeriod / 1us});
  }
}

void Program::compute(Duration time) {
  for (std::vector<sim::Instruction>& program : script_.programs)
    program.push_back({Type::think, 0, static_cast<std::uint64_t>(time / 1us)});
}

sim::Script Program::finished() const {
  Program whole = *this;
  const auto leaving = static_cast<int>(script_.calls.size());
  whole.script_.calls.push_back(
      {.id = {1, scenario_.first_step + 1}, .arguments = {.operation = Operation::leave}});
  whole.emit(leaving, Type::flush_all);
  whole.run(leaving);
  whole.emit(leaving, Type::await_end);
  return whole.script_;
}

}  // namespace landfall::directed
