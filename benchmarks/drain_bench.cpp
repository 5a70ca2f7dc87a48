// drain-bench: how fast checkpoints reach the disk, and what that costs the steps beside them.

#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <climits>
#include <filesystem>
#include <numeric>
#include <thread>

#include "base/fd.hpp"
#include "base/hash.hpp"
#include "landfall/landfall.hpp"
#include "settings/checked_option.hpp"
#include "settings/settings.hpp"
#include "slowest_rank.hpp"

namespace {

using landfall::checked;

/// An old checkpoint is removed after each drain, which must not fall into another timing.
constexpr std::chrono::seconds kTimeToRemove(1);

double mean(const std::vector<double>& times) {
  return std::reduce(times.begin(), times.end()) / static_cast<double>(times.size());
}

/// The yardstick: each node writes as many bytes to one new file, and syncs it.
double time_plain_write(landfall::Job& job, std::span<const std::byte> state) {
  const int local_ranks = job.size() / job.nodes();
  const bool writes = job.rank() % local_ranks == 0;
  const std::string path =
      fmt::format("{}/plain-{}", landfall::settings_from_environment().checkpoint_dir, job.node());
  const double time = milliseconds_of(job.world(), [&] {
    if (!writes) return;
    const landfall::Fd file(checked(::creat(path.c_str(), 0600), "create " + path));
    for (int each = 0; each < local_ranks; ++each)
      checked(::write(file.get(), state.data(), state.size()), "write " + path);
    checked(::fsync(file.get()), "sync " + path);
  });
  if (writes) std::filesystem::remove(path);
  return time;
}

void measure(landfall::Job& job, std::size_t state_bytes, std::size_t block, int rounds) {
  const landfall::Team& world = job.world();
  landfall::Random random(job.rank());
  std::vector<std::uint64_t> state(state_bytes / sizeof(std::uint64_t));
  const auto send = job.allocate_private<char>(block * job.size());
  const auto receive = job.allocate_private<char>(block * job.size());
  std::uint64_t saved = 0;
  const auto save = [&] {
    std::ranges::generate(state, [&] { return random.next(); });
    job.checkpoint(++saved, state);
  };
  const auto wait = [&] {
    if (!job.wait_for_disk()) throw std::runtime_error("it needs a --checkpoint-dir that works");
  };
  // Both kinds of step follow a query, so that only the drain differs.
  const auto step = [&](std::vector<double>& times) {
    times.push_back(milliseconds_of(world, [&] { world.alltoall(send, receive); }));
    return job.step_on_disk() != saved;
  };
  save();
  wait();
  std::vector<double> drains;
  std::vector<double> plains;
  std::vector<double> beside;
  std::vector<double> alone;
  for (int round = 0; round < rounds; ++round) {
    plains.push_back(time_plain_write(job, std::as_bytes(std::span(state))));
    save();
    const auto start = Clock::now();
    wait();
    drains.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
    std::this_thread::sleep_for(kTimeToRemove);
    for (save(); step(beside);) continue;
    std::this_thread::sleep_for(kTimeToRemove);
    while (alone.size() < beside.size()) step(alone);
  }
  if (job.rank() != 0) return;
  fmt::print(R"({{"plain_ms":{:.0f},"drain_ms":{:.0f},"steps":{},"alone_p50_ms":{:.3f},)"
             R"("beside_p50_ms":{:.3f},"alone_mean_ms":{:.3f},"beside_mean_ms":{:.3f}}})"
             "\n",
             median(plains), median(drains), beside.size(), median(alone), median(beside),
             mean(alone), mean(beside));
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Times the way of checkpoints to the disk. Run it with --checkpoint-dir.");
  std::size_t state = 8 << 20;
  std::size_t block = 8 << 10;
  int rounds = 3;
  landfall::add_size(app, "--state", "Each rank's state", state);
  landfall::add_size(app, "--block", "Bytes between two ranks in a step", block);
  landfall::add_count(app, "--rounds", "Drains to time", rounds, 1, INT_MAX);
  CLI11_PARSE(app, argc, argv);
  landfall::Job job;
  if (!landfall::environment_value("LANDFALL_JOB")) job.set_name("drain-bench");
  measure(job, state, block, rounds);
  return 0;
} catch (const std::exception& error) {
  landfall::print_failure("drain-bench", error.what());
  return 1;
}
