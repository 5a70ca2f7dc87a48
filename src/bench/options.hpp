#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's own name.
class App;
}

namespace landfall {

enum class BenchOperation : std::uint8_t {
  alltoall,
  alltoallv,
  allgather,
  allgatherv,
  scatter,
  scatterv,
  gather,
  gatherv,
  broadcast,
  allreduce,
  barrier,
  put,
  halo,
};

/// Where the buffers lie: in allocate_private's memory, in the symmetric heap, or in malloc's.
enum class BenchMemory : std::uint8_t { engine_private, symmetric, ordinary };

/// What to time. `landfall bench` parses these and hands them on to landfall-bench.
struct BenchOptions {
  BenchOperation operation = BenchOperation::alltoall;
  std::uint64_t block_bytes = 8192;  ///< The mean, where sizes are uneven.
  int steps = 100;
  int warmup = 5;
  int teams = 1;       ///< They run the operation at once. Ranks are dealt to them in turn.
  double skew = 0;     ///< The exponent of a Zipf law over the ranks. 0: no rank is hot.
  double density = 1;  ///< The share of pairs that have a block.
  std::uint64_t sizes_seed = 1;
  BenchMemory memory = BenchMemory::engine_private;
  std::optional<Duration> late;  ///< Runs free of barriers, with one rank this late in each step.
  bool no_copy = false;          ///< Puts read their source in place.
  bool plan = false;
  Duration compute{};  ///< Between a plan's start and its wait.
  bool json = false;
};

std::string_view to_string(BenchOperation operation);

/// Whether block sizes differ between ranks.
bool is_uneven(BenchOperation operation);

/// Adds OP and its options. Parsing also rejects options that OP does not take.
void add_bench_options(CLI::App& app, BenchOptions& options);

/// The arguments, without a program name, that parse back to `options`.
std::vector<std::string> to_arguments(const BenchOptions& options);

/// The ranks in `team`, of which the first is the largest. Throws if a team would be empty.
int team_size(const BenchOptions& options, int ranks, int team = 0);

/// About the least that the largest rank's buffers take, in whatever memory.
std::uint64_t buffers_needed(const BenchOptions& options, int ranks);

/// The heap that each rank needs.
std::uint64_t heap_needed(const BenchOptions& options, int ranks);

}  // namespace landfall
