#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iostream>

#include "harness.hpp"

namespace landfall::test {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMebibyte = 1 << 20;

/// The number after `key`, or 0.
std::int64_t read_figure(const fs::path& path, std::string_view key) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return std::stoll(line.substr(key.size()));
  }
  return 0;
}

std::int64_t count_descriptors() {
  return std::distance(fs::directory_iterator("/proc/self/fd"), {});
}

/// The engine is the only process that a rank holds a pidfd of.
fs::path own_engine() {
  for (const fs::path& info : fs::directory_iterator("/proc/self/fdinfo")) {
    const std::int64_t pid = read_figure(info, "Pid:");
    if (pid > 0) return "/proc/" + std::to_string(pid);
  }
  throw std::logic_error("the rank holds no pidfd");
}

/// The resident bytes of a process that are neither program text nor heap.
std::int64_t bytes_beyond_heaps(const fs::path& process) {
  std::int64_t kibibytes = read_figure(process / "status", "RssAnon:");
  std::ifstream maps(process / "smaps");
  bool is_segment = false;
  for (std::string line; std::getline(maps, line);) {
    if (line.find("memfd:landfall-node") != std::string::npos) is_segment = true;
    if (line.starts_with("Rss:") && std::exchange(is_segment, false)) {
      kibibytes += std::stoll(line.substr(4));
    }
  }
  return kibibytes << 10;
}

std::int64_t nanoseconds_on_cpu(const fs::path& process) {
  std::int64_t total = 0;
  for (const fs::path& task : fs::directory_iterator(process / "task")) {
    total += read_figure(task / "schedstat", "");
  }
  return total;
}

/// The table under "Limits" in docs/api.md.
struct Bounds {
  double rank_mebibytes;
  double engine_mebibytes;
  double percent_of_a_core = 1;
};
const std::map<int, Bounds> kBoundsByRanks = {{4, {3, 6}}, {64, {4, 48}}};

void expect_at_most(const Job& job, const char* what, double value, double bound) {
  EXPECT_LE(value, bound) << what;
  value = job.world().allreduce(value, Reduction::max);
  if (job.rank() == 0) std::cout << what << ": " << value << '\n';
}

/// Percent of a core for this rank and for its engine, while all wait in a barrier for rank 0.
std::array<double, 2> measure_idle_load(const Job& job) {
  constexpr milliseconds kSettling(500);
  constexpr milliseconds kMeasured(2000);
  const std::array<fs::path, 2> processes = {"/proc/self", own_engine()};
  std::array<double, 2> load{};
  std::jthread meter([&] {
    std::this_thread::sleep_for(kSettling);
    const auto start = std::chrono::steady_clock::now();
    const std::array before = {nanoseconds_on_cpu(processes[0]), nanoseconds_on_cpu(processes[1])};
    std::this_thread::sleep_for(kMeasured);
    for (std::size_t i = 0; i < load.size(); ++i) {
      const std::chrono::nanoseconds used(nanoseconds_on_cpu(processes[i]) - before[i]);
      load[i] = 100.0 * used / (std::chrono::steady_clock::now() - start);
    }
  });
  if (job.rank() == 0) std::this_thread::sleep_for(kMeasured + 2 * kSettling);
  job.world().barrier();
  meter.join();
  job.world().barrier();
  return load;
}

TEST(Footprint, IsBoundedAfterCollectivesAndPutsToEveryRank) {
  const std::int64_t descriptors_before = count_descriptors();
  const Setting size("LANDFALL_HEAP", std::to_string(3 * 8192 * bootstrap()->size()));
  {
    TestJob job;
    auto send = job.allocate<std::uint64_t>(1024 * job.size());
    auto receive = job.allocate<std::uint64_t>(send.size());
    fill_alltoall(job.world(), send, 0);
    job.world().alltoall(send, receive);
    EXPECT_TRUE(holds_alltoall(job.world(), receive, 0));
    job.world().barrier();
    for (int i = 0; i < 1024; ++i) {
      job.put(&receive[1024 * job.rank()], send.subspan(0, 1024), (job.rank() + i) % job.size());
    }
    job.world().barrier();

    // However many lanes and neighbours it has to wake.
    EXPECT_EQ(count_descriptors() - descriptors_before, 6);
    const Bounds bounds = kBoundsByRanks.at(job.size());
    const double rank_size = static_cast<double>(bytes_beyond_heaps("/proc/self")) / kMebibyte;
    const double engine_size = static_cast<double>(bytes_beyond_heaps(own_engine())) / kMebibyte;
    expect_at_most(job, "MiB of a rank", rank_size, bounds.rank_mebibytes);
    expect_at_most(job, "MiB of an engine", engine_size, bounds.engine_mebibytes);
    const auto [rank_load, engine_load] = measure_idle_load(job);
    expect_at_most(job, "% of a core, waiting rank", rank_load, bounds.percent_of_a_core);
    expect_at_most(job, "% of a core, idle engine", engine_load, bounds.percent_of_a_core);
  }
  EXPECT_EQ(count_descriptors(), descriptors_before);
}

}  // namespace
}  // namespace landfall::test
