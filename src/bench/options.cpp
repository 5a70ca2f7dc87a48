#include "bench/options.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <climits>
#include <cmath>
#include <functional>

#include "landfall/error.hpp"
#include "settings/checked_option.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

using enum BenchOperation;

constexpr std::array<std::string_view, 13> kNames = {
    "alltoall", "alltoallv", "allgather", "allgatherv", "scatter", "scatterv", "gather",
    "gatherv",  "broadcast", "allreduce", "barrier",    "put",     "halo"};
constexpr std::array<std::string_view, 3> kMemories = {"private", "symmetric", "malloc"};
constexpr std::uint64_t kLargestBlock = std::uint64_t{1} << 40;
constexpr int kMostSteps = 10'000'000;

BenchOperation parse_operation(std::string_view text) {
  const auto* found = std::ranges::find(kNames, text);
  if (found == kNames.end()) {
    throw CLI::ValidationError("OP",
                               fmt::format("'{}' is none of {}", text, fmt::join(kNames, ", ")));
  }
  return static_cast<BenchOperation>(found - kNames.begin());
}

void require(bool holds, const char* option, const std::string& message) {
  if (!holds) throw CLI::ValidationError(option, message);
}

BenchMemory parse_memory(std::string_view text) {
  const auto* found = std::ranges::find(kMemories, text);
  require(found != kMemories.end(), "--memory",
          fmt::format("'{}' is none of {}", text, fmt::join(kMemories, ", ")));
  return static_cast<BenchMemory>(found - kMemories.begin());
}

std::string in_seconds(Duration time) {
  return fmt::format("{:.9f}s", std::chrono::duration<double>(time).count());
}

void check(const BenchOptions& options) {
  const BenchOperation operation = options.operation;
  require(options.block_bytes <= kLargestBlock, "--block",
          "must be at most " + format_size(kLargestBlock));
  require(operation != allreduce || options.block_bytes % sizeof(double) == 0, "--block",
          "allreduce sums doubles, so it needs a multiple of 8");
  require(options.skew == 0 || is_uneven(operation), "--skew",
          "needs alltoallv, allgatherv, scatterv or gatherv");
  require(options.density == 1 || operation == alltoallv, "--density", "needs alltoallv");
  require(operation != put || options.memory != BenchMemory::ordinary, "--memory",
          "put needs symmetric memory");
  require(operation != put || options.teams == 1, "--teams", "put has no teams");
  require(operation != halo || options.block_bytes != 0, "--block", "a halo needs at least a byte");
  require(!options.no_copy || operation == put, "--no-copy", "needs put");
  require(!options.plan || (operation != allreduce && operation != barrier && operation != put),
          "--plan", fmt::format("{} has no plan", to_string(operation)));
}

void add_size_options(CLI::App& app, BenchOptions& options) {
  add_size(app, "--block", "Bytes in a block; the mean, where sizes are uneven",
           options.block_bytes);
  add_checked(app, "--skew",
              "A few ranks have most of the bytes: a Zipf law, with exponent 1.2 unless given",
              [&](const std::string& text) {
                options.skew = 1.2;
                const bool is_number =
                    text.empty() || CLI::detail::lexical_cast(text, options.skew);
                require(is_number && options.skew >= 0 && options.skew <= 100, "--skew",
                        fmt::format("'{}' is not an exponent from 0 to 100", text));
              })
      ->type_name("[EXPONENT]")
      ->expected(0, 1);
  add_checked(app, "--density", "The share of pairs that have a block in alltoallv",
              [&](const std::string& text) { options.density = parse_share(text); })
      ->type_name("SHARE")
      ->default_str(fmt::to_string(options.density));
  add_count(app, "--sizes-seed", "Draws the uneven sizes and the hot ranks", options.sizes_seed, 0,
            UINT64_MAX);
}

}  // namespace

std::string_view to_string(BenchOperation operation) {
  return kNames.at(static_cast<std::size_t>(operation));
}

bool is_uneven(BenchOperation operation) {
  return operation == alltoallv || operation == allgatherv || operation == scatterv ||
         operation == gatherv;
}

void add_bench_options(CLI::App& app, BenchOptions& options) {
  add_size_options(app, options);
  add_count(app, "--steps", "Timed steps", options.steps, 1, kMostSteps);
  add_count(app, "--warmup", "Steps before those, checked but not timed", options.warmup, 0,
            kMostSteps);
  add_count(app, "--teams",
            "So many run OP at once, as in a pencil transpose; rank r is in r mod N", options.teams,
            1, INT_MAX);
  auto* plan = app.add_flag("--plan", options.plan, "Time a plan's start and wait");
  add_checked(app, "--compute", "Compute this long before the wait, and report what the plan hid",
              [&](const std::string& text) { options.compute = parse_duration(text); })
      ->type_name("TIME")
      ->needs(plan);
  add_checked(app, "--late", "Run free of barriers; in each step one rank first computes this long",
              [&](const std::string& text) {
                options.late = text == "0" ? Duration{} : parse_duration(text);
              })
      ->type_name("TIME");
  add_checked(app, "--memory", "Where the buffers lie: private, symmetric or malloc",
              [&](const std::string& text) { options.memory = parse_memory(text); })
      ->type_name("KIND")
      ->default_str("private");
  app.add_flag("--no-copy", options.no_copy, "For put: read the source in place, with start_put");
  app.add_flag("--json", options.json, "Print the result as one line of JSON");

  // Callbacks run in the order of their options, so this one sees all the others' values.
  add_checked(app, "OP", fmt::format("One of {}", fmt::join(kNames, ", ")),
              [&](const std::string& text) {
                options.operation = parse_operation(text);
                check(options);
              })
      ->required();
}

std::vector<std::string> to_arguments(const BenchOptions& options) {
  std::vector<std::string> arguments = {std::string(to_string(options.operation)),
                                        fmt::format("--block={}", options.block_bytes),
                                        fmt::format("--steps={}", options.steps),
                                        fmt::format("--warmup={}", options.warmup),
                                        fmt::format("--teams={}", options.teams),
                                        fmt::format("--skew={}", options.skew),
                                        fmt::format("--density={}", options.density),
                                        fmt::format("--sizes-seed={}", options.sizes_seed)};
  if (options.plan) {
    arguments.emplace_back("--plan");
    arguments.push_back("--compute=" + in_seconds(options.compute));
  }
  if (options.late) arguments.push_back("--late=" + in_seconds(*options.late));
  arguments.push_back(
      fmt::format("--memory={}", kMemories.at(static_cast<std::size_t>(options.memory))));
  if (options.no_copy) arguments.emplace_back("--no-copy");
  if (options.json) arguments.emplace_back("--json");
  return arguments;
}

int team_size(const BenchOptions& options, int ranks, int team) {
  if (options.teams > ranks) {
    throw Error(Code::invalid_argument,
                fmt::format("--teams: {} are more than the job's {} ranks", options.teams, ranks));
  }
  return (ranks - team - 1) / options.teams + 1;
}

std::uint64_t buffers_needed(const BenchOptions& options, int ranks) {
  const auto members = static_cast<std::uint64_t>(team_size(options, ranks));
  switch (options.operation) {
    case alltoall:
    case put:
      return 2 * members * options.block_bytes;
    case allgather:
    case scatter:
    case gather:
      return (members + 1) * options.block_bytes;
    case halo:
      return 9 * options.block_bytes;
    case barrier:
      return 0;
    default:
      return options.block_bytes;
  }
}

std::uint64_t heap_needed(const BenchOptions& options, int ranks) {
  constexpr std::uint64_t kSlack = 1 << 20;  // Alignment, and the words that ranks signal with.
  if (options.operation != put && options.memory != BenchMemory::symmetric) return kSlack;
  if (!is_uneven(options.operation)) return buffers_needed(options, ranks) + kSlack;
  // A block is up to 1.5 times the mean, and the hottest rank gets the first share of Zipf's law.
  const int members = team_size(options, ranks);
  double shares = 0;
  for (int place = 1; place <= members; ++place) shares += std::pow(place, -options.skew);
  const auto weight =
      static_cast<std::uint64_t>(options.operation == alltoallv ? std::ceil(members / shares) : 1);
  return 3 * options.block_bytes * members * weight + kSlack;
}

}  // namespace landfall
