// failures-at-scale: one rank of a naive exchange, or of Landfall's answer to it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/traffic.hpp"
#include "exchanges.hpp"
#include "settings/checked_option.hpp"

namespace landfall::bench {
namespace {

constexpr int kMost = 1 << 20;

/// The datagrams that the busiest node sends for a step, over steps made back to back.
double busiest_datagrams(Job& job, VariantExchange& exchange, int steps) {
  job.world().barrier();
  const std::uint64_t before = job.counters().datagrams;
  for (int step = 0; step < steps; ++step) exchange.exchange();
  const auto sent = static_cast<double>(job.counters().datagrams - before);
  return rounded(job.world().allreduce(sent, Reduction::max) / steps);
}

/// A variant as the command line names it: NAME or NAME/BATCH.
struct Choice {
  std::string text;
  Variant variant;
  int batch;

  bool is_barrier() const {
    return variant == Variant::counter_barrier || variant == Variant::tree_barrier;
  }
};

Choice parse_choice(const std::string& text, int batch) {
  const std::size_t slash = text.find('/');
  std::string name = text.substr(0, slash);
  const std::string complaint = CLI::IsMember(variants_by_name())(name);
  if (!complaint.empty()) throw std::invalid_argument(complaint);
  if (slash != std::string::npos)
    batch = static_cast<int>(parse_count(text.substr(slash + 1), 1, kMost));
  return {text, variants_by_name().at(name), batch};
}

/// The variants take turns within one job, since a machine's speed drifts from job to job.
int run(const std::vector<Choice>& choices, int rounds, BenchOptions options) {
  const bool is_barrier = choices[0].is_barrier();
  if (std::ranges::count(choices, is_barrier, &Choice::is_barrier) != std::ssize(choices))
    throw std::invalid_argument("the barriers cannot share a job with variants that move blocks");
  options.operation = is_barrier ? BenchOperation::barrier : BenchOperation::put;

  Job job;
  const Workload workload(options, job.rank(), job.size());
  VariantExchange exchange(job, options.no_copy, workload);
  bool is_right = true;
  for (int round = 1; round <= rounds; ++round, options.warmup = 0) {
    for (const Choice& choice : choices) {
      exchange.select(choice.variant, choice.batch);
      Result result = run_steps(options, workload, exchange, exchange.steps());
      result["operation"] = choice.text;
      result["round"] = round;
      result["wrong_on_return"] = job.world().allreduce(exchange.wrong_on_return(), Reduction::sum);
      if (is_barrier) {
        result["busiest_datagrams"] = busiest_datagrams(job, exchange, options.steps);
        result["max_control_messages"] = max_control_messages(job, [&] { exchange.exchange(); });
      }
      if (job.rank() == 0) print(result, true);
      is_right &= result["wrong_blocks"] == 0;
    }
  }
  job.leave();
  return is_right ? 0 : 1;
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  CLI::App app("Times variants of an exchange in turn, and prints a line of JSON for each turn.");
  std::vector<std::string> variants;
  int rounds = 1;
  int batch = 1;
  landfall::BenchOptions options;
  app.add_option("VARIANT", variants, "NAME or NAME/BATCH")
      ->type_name(CLI::IsMember(landfall::bench::variants_by_name()).get_description())
      ->required();
  using landfall::bench::kMost;
  landfall::add_count(app, "--rounds", "Turns of each variant", rounds, 1, kMost);
  landfall::add_size(app, "--block", "Bytes in a block", options.block_bytes);
  landfall::add_count(app, "--batch", "Blocks before each fence", batch, 1, kMost);
  app.add_flag("--no-copy", options.no_copy, "Put the blocks with start_put");
  landfall::add_count(app, "--steps", "Timed steps of a turn", options.steps, 1, kMost);
  landfall::add_count(app, "--warmup", "Steps before the first turn", options.warmup, 0, kMost);
  CLI11_PARSE(app, argc, argv);
  std::vector<landfall::bench::Choice> choices;
  choices.reserve(variants.size());
  for (const std::string& text : variants)
    choices.push_back(landfall::bench::parse_choice(text, batch));
  return landfall::bench::run(choices, rounds, options);
} catch (const std::exception& error) {
  fmt::print(stderr, "failures-at-scale: {}\n", error.what());
  return 1;
}
