#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>

#include "harness.hpp"

namespace landfall::test {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMebibyte = 1 << 20;

/// The rest of the line that starts with `key`, or "0".
std::string read_line(const fs::path& path, std::string_view key) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return line.substr(key.size());
  }
  return "0";
}

std::int64_t read_figure(const fs::path& path, std::string_view key) {
  return std::stoll(read_line(path, key));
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

/// What the threads of a process, other than the caller, have done so far.
struct Activity {
  explicit Activity(const fs::path& process) {
    for (const fs::path& task : fs::directory_iterator(process / "task")) {
      if (task.filename() == std::to_string(gettid())) continue;
      sleeps += read_figure(task / "status", "voluntary_ctxt_switches:");
      on_cpu += std::chrono::nanoseconds(read_figure(task / "schedstat", ""));
      all_asleep &= read_line(task / "status", "State:\t").starts_with('S');
    }
  }

  std::chrono::steady_clock::time_point at = std::chrono::steady_clock::now();
  std::int64_t sleeps = 0;
  std::chrono::nanoseconds on_cpu{};
  bool all_asleep = true;
};

struct Load {
  double wakeups_a_second = 0;
  double percent_of_a_core = 0;
};

Load measure_load(const fs::path& process) {
  // The last step's timers run out, and the deadlock detector casts its one vote. A leader may spin
  // after that, which the preload would count as 18 wake-ups.
  std::this_thread::sleep_for(milliseconds(2500));
  const Activity before(process);
  std::this_thread::sleep_for(milliseconds(2000));
  const Activity after(process);
  EXPECT_TRUE(eventually([&] { return Activity(process).all_asleep; })) << process << " spins";
  const std::chrono::duration<double> time = std::chrono::steady_clock::now() - before.at;
  return {static_cast<double>(after.sleeps - before.sleeps) / time.count(),
          100 * (after.on_cpu - before.on_cpu) / time};
}

/// While all wait in a barrier for rank 0, which enters once all have measured.
Load measure_idle_load(const Job& job, const fs::path& process) {
  auto load = std::async(std::launch::async, [&] {
    const Load measured = measure_load(process);
    bootstrap()->allgather("");
    return measured;
  });
  if (job.rank() == 0) load.wait();
  job.world().barrier();
  return load.get();
}

/// The table under "Limits" in docs/api.md.
struct Bounds {
  double rank_mebibytes;
  double engine_mebibytes;
  double rank_wakeups;
  double engine_wakeups;
};
const std::map<int, Bounds> kBoundsByRanks = {{4, {3, 6, 30, 60}}, {64, {4, 48, 60, 120}}};

void expect_at_most(const Job& job, const std::string& what, double value, double bound) {
  EXPECT_LE(value, bound) << what;
  value = job.world().allreduce(value, Reduction::max);
  if (job.rank() == 0) std::cout << what << ": " << value << '\n';
}

void expect_idle(const Job& job, const std::string& who, const fs::path& process, double wakeups) {
  const Load load = measure_idle_load(job, process);
  expect_at_most(job, "wake-ups a second, " + who, load.wakeups_a_second, wakeups);
  expect_at_most(job, "% of a core, " + who, load.percent_of_a_core, 1);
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
    EXPECT_EQ(count_descriptors() - descriptors_before, 9);
    const Bounds bounds = kBoundsByRanks.at(job.size());
    const double rank_size = static_cast<double>(bytes_beyond_heaps("/proc/self")) / kMebibyte;
    const double engine_size = static_cast<double>(bytes_beyond_heaps(own_engine())) / kMebibyte;
    expect_at_most(job, "MiB of a rank", rank_size, bounds.rank_mebibytes);
    expect_at_most(job, "MiB of an engine", engine_size, bounds.engine_mebibytes);
    expect_idle(job, "waiting rank", "/proc/self", bounds.rank_wakeups);
    expect_idle(job, "idle engine", own_engine(), bounds.engine_wakeups);
  }
  EXPECT_EQ(count_descriptors(), descriptors_before);
}

TEST(IdleLane, NeedNotWakeAndIsMissedWhenItIsStopped) {
  Job job(bootstrap());
  fs::path lane;
  ASSERT_TRUE(eventually([&] {
    for (const fs::path& task : fs::directory_iterator(own_engine() / "task")) {
      if (read_line(task / "comm", "") == "lane-1") lane = task;
    }
    return !lane.empty();
  }));
  EXPECT_TRUE(eventually([&] {
    const std::int64_t sleeps = read_figure(lane / "status", "voluntary_ctxt_switches:");
    std::this_thread::sleep_for(milliseconds(700));
    return read_figure(lane / "status", "voluntary_ctxt_switches:") == sleeps;
  }));
  const pid_t thread = std::stoi(lane.filename());
  if (ptrace(PTRACE_SEIZE, thread, 0, 0) != 0) GTEST_SKIP() << "it needs the right to trace";
  ptrace(PTRACE_INTERRUPT, thread, 0, 0);
  EXPECT_TRUE(fails(Code::node_silent, "lane 1 of the engine",
                    [&] { eventually([&] { return job.world().barrier(), false; }); }));
  for (int status = 0; waitpid(thread, &status, __WALL) == thread && WIFSTOPPED(status);)
    ptrace(PTRACE_DETACH, thread, 0, 0);
}

}  // namespace
}  // namespace landfall::test
