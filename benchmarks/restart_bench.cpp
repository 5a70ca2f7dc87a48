// restart-bench: what checkpoints cost, and a model for restart_measure.py to disturb.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <climits>
#include <cstdio>

#include "landfall/landfall.hpp"
#include "settings/checked_option.hpp"
#include "settings/settings.hpp"
#include "slowest_rank.hpp"

namespace {

/// Ordinary memory as the state, and a small all-to-all as the step.
struct Model {
  Model(landfall::Job& owner, std::size_t state_bytes)
      : job(owner),
        state(state_bytes / sizeof(std::uint64_t)),
        send(job.allocate_private<std::uint64_t>(128 * job.size())),
        receive(job.allocate_private<std::uint64_t>(128 * job.size())) {}

  void step() { job.world().alltoall(send, receive); }
  std::uint64_t stamp(std::uint64_t step) const { return step << 32 | job.rank(); }

  landfall::Job& job;
  std::vector<std::uint64_t> state;
  landfall::Buffer<std::uint64_t> send;
  landfall::Buffer<std::uint64_t> receive;
};

/// The yardstick sends the same bytes to the next node, in place, from and into the library's
/// memory.
void measure_costs(Model& model, int rounds) {
  landfall::Job& job = model.job;
  const landfall::Team& world = job.world();
  const auto out = job.allocate_private<std::uint64_t>(model.state.size());
  const auto in = job.allocate_private<std::uint64_t>(model.state.size());
  std::ranges::fill(out, 1);
  const int stride = job.size() / job.nodes();
  std::vector<std::uint64_t> to(job.size());
  std::vector<std::uint64_t> from(job.size());
  to[(job.rank() + stride) % job.size()] = out.size();
  from[(job.rank() + job.size() - stride) % job.size()] = in.size();

  const auto step = [&] { return milliseconds_of(world, [&] { model.step(); }); };
  const auto send = [&] { world.alltoallv(out, {to}, in, {from}); };
  // Steps follow a large transfer both times, so that only the checkpoints differ.
  std::vector<double> before;
  for (int round = 0; round < rounds; ++round) {
    milliseconds_of(world, send);
    std::generate_n(std::back_inserter(before), 4, step);
  }
  std::vector<double> sends;
  std::vector<double> checkpoints;
  std::vector<double> between;
  for (int round = 0; round < rounds; ++round) {
    sends.push_back(milliseconds_of(world, send));
    checkpoints.push_back(milliseconds_of(world, [&] { job.checkpoint(round, model.state); }));
    std::generate_n(std::back_inserter(between), 4, step);
  }
  if (job.rank() != 0) return;
  fmt::print(R"({{"send_ms":{:.1f},"checkpoint_ms":{:.1f},"first_checkpoint_ms":{:.1f},)"
             R"("step_before_ms":{:.2f},"step_between_ms":{:.2f}}})"
             "\n",
             median(sends), median(checkpoints), checkpoints.front(), median(before),
             median(between));
}

/// Prints the monotonic clock after the first step of each attempt, and after each checkpoint.
void run_for_ever(Model& model, int every) {
  landfall::Job& job = model.job;
  const auto say = [&](const char* event, std::uint64_t step) {
    if (job.rank() != 0) return;
    const std::chrono::duration<double> now = Clock::now().time_since_epoch();
    fmt::print("{} {} {:.4f}\n", event, step, now.count());
    std::fflush(stdout);
  };
  say("joined", 0);
  const std::uint64_t first = job.restore(model.state).value_or(0);
  say("restored", first);
  for (std::uint64_t step = first + 1;; ++step) {
    model.step();
    if (step == first + 1) {
      say("stepped", step);
      if (first > 0 &&
          std::ranges::count(model.state, model.stamp(first)) != std::ssize(model.state)) {
        throw std::runtime_error("the restored state is wrong");
      }
    }
    if (step % every != 0) continue;
    std::ranges::fill(model.state, model.stamp(step));
    job.checkpoint(step, model.state);
    say("saved", step);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Times checkpoints against sending their bytes once. Run it with `landfall run`.");
  std::size_t bytes = 8 << 20;
  int rounds = 11;
  int every = 0;
  landfall::add_size(app, "--state", "Each rank's state", bytes);
  landfall::add_count(app, "--rounds", "Checkpoints to time", rounds, 1, INT_MAX);
  landfall::add_count(app, "--for-ever",
                      "Instead run until stopped, with this many steps a checkpoint", every, 1,
                      INT_MAX);
  CLI11_PARSE(app, argc, argv);

  landfall::Job job;
  if (!landfall::environment_value("LANDFALL_JOB")) job.set_name("restart-bench");
  Model model(job, bytes);
  every > 0 ? run_for_ever(model, every) : measure_costs(model, rounds);
  return 0;
} catch (const std::exception& error) {
  landfall::print_failure("restart-bench", error.what());
  return 1;
}
