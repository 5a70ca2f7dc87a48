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

void report_largest(const Job& job, const char* what, double value) {
  value = job.world().allreduce(value, Reduction::max);
  if (job.rank() == 0) std::cout << what << ": " << value << '\n';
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

    // Its memory, socket, doorbell and timer; its engine's pidfd and kill switch; and the doorbells
    // of the control thread and of its lane.
    EXPECT_EQ(count_descriptors() - descriptors_before, 8);
    const std::int64_t rank_bytes = bytes_beyond_heaps("/proc/self");
    const std::int64_t engine_bytes = bytes_beyond_heaps(own_engine());
    EXPECT_LE(rank_bytes, 8 * kMebibyte);
    EXPECT_LE(engine_bytes, 128 * kMebibyte);
    report_largest(job, "MiB of a rank", static_cast<double>(rank_bytes) / kMebibyte);
    report_largest(job, "MiB of an engine", static_cast<double>(engine_bytes) / kMebibyte);

    const fs::path engine = own_engine();
    const std::array before = {nanoseconds_on_cpu("/proc/self"), nanoseconds_on_cpu(engine)};
    if (job.rank() == 0) std::this_thread::sleep_for(milliseconds(3000));
    job.world().barrier();
    const std::array after = {nanoseconds_on_cpu("/proc/self"), nanoseconds_on_cpu(engine)};
    report_largest(job, "% of a core, waiting rank",
                   static_cast<double>(after[0] - before[0]) / 3e7);
    report_largest(job, "% of a core, idle engine",
                   static_cast<double>(after[1] - before[1]) / 3e7);
  }
  EXPECT_EQ(count_descriptors(), descriptors_before);
}

}  // namespace
}  // namespace landfall::test
