#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>

#include "harness.hpp"

namespace landfall::test {
namespace {

Counters counters_after_traffic(const char* profile, std::uint64_t& bytes_between_nodes) {
  const Setting network("LANDFALL_NETWORK", profile);
  TestJob job;
  constexpr std::size_t kWords = 40'000;
  Sizes send(kWords * job.size());
  Sizes receive(send.size());
  fill_alltoall(job.world(), send, 0);
  job.world().alltoall(send, receive);
  EXPECT_TRUE(holds_alltoall(job.world(), receive, 0));
  int local = 0;
  for (int rank = 0; rank < job.size(); ++rank) local += job.node_of(rank) == job.node() ? 1 : 0;
  bytes_between_nodes = 8 * kWords * local * (job.size() - local);
  return job.counters();
}

TEST(Insight, TheEnginesProcessorTimeGrowsWithItsWork) {
  const Setting driver("LANDFALL_DRIVER", "lanes");
  TestJob job;
  const std::chrono::nanoseconds before = job.engine_cpu_time();
  ASSERT_GT(before.count(), 0);
  Sizes send(1000 * static_cast<std::size_t>(job.size()));
  Sizes receive(send.size());
  // Linux may count a running thread's time only at its next tick.
  while (job.world().allreduce(job.engine_cpu_time() > before ? 1 : 0, Reduction::min) == 0)
    job.world().alltoall(send, receive);
}

TEST(Insight, CountersShowWhatTheNetworkDid) {
  std::uint64_t bytes = 0;
  const Counters clean = counters_after_traffic("none", bytes);
  EXPECT_GT(clean.udp_bytes, bytes);
  EXPECT_GT(clean.datagrams, bytes / 65536);
  EXPECT_GT(clean.control_messages, 0);
  EXPECT_EQ(clean.rejected, 0);

  const Counters rough =
      counters_after_traffic("jitter=2ms,loss=10%,duplicate=10%,corrupt=10%", bytes);
  EXPECT_GT(rough.resent, 0);
  EXPECT_GT(rough.duplicates, 0);
  EXPECT_GT(rough.reordered, 0);
  EXPECT_GT(rough.rejected, 0);
}

TEST(Insight, TheLastStepNamesTheRankThatCameLast) {
  TestJob job;
  EXPECT_EQ(job.last_step().step, 0);
  for (int step = 1; const int late : {job.size() - 1, 0, 1}) {
    // The others answer from their hooks, so they have entered when the late one starts to sleep.
    std::once_flag once;
    const auto meet = [&] { std::call_once(once, [] { bootstrap()->allgather(""); }); };
    job.while_waiting(meet);
    if (job.rank() == late) meet(), std::this_thread::sleep_for(milliseconds(600));
    const auto before = std::chrono::steady_clock::now();
    expect_working(job.world());
    job.while_waiting({});
    const StepReport report = job.last_step();
    EXPECT_EQ(report.step, step++);
    EXPECT_EQ(report.last_rank, late);
    EXPECT_LE(report.ready + report.transfer + report.commit,
              std::chrono::steady_clock::now() - before);
    EXPECT_GT(report.commit.count(), 0);
    EXPECT_TRUE(job.rank() == late || report.ready > milliseconds(100));
  }
}

TEST(Insight, TheTimelineHoldsEveryStepOfEveryRank) {
  constexpr int kSteps = 400;  // Enough that ranks write while others still run.
  const auto launcher = bootstrap();
  const std::string path = launcher->allgather(testing::TempDir() + "landfall-timeline-" +
                                               std::to_string(getpid()) + ".json")[0];
  {
    const Setting timeline("LANDFALL_TIMELINE", path);
    TestJob job;
    for (int step = 0; step < kSteps; ++step) job.world().run({});
    Plan overlapped = job.world().start({.pattern = Pattern::allgather});
    std::this_thread::sleep_for(milliseconds(20));
    overlapped.wait();
  }
  launcher->allgather("");
  if (launcher->rank() != 0) return;
  std::ifstream file(path);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  std::filesystem::remove(path);

  std::map<int, std::string> names;
  std::map<std::string, int> commits;
  std::map<int, std::int64_t> starts;
  std::map<int, std::int64_t> ends;
  for (const nlohmann::json& event : nlohmann::json::parse(text + "]")) {
    if (event.at("name") == "thread_name") names[event.at("tid")] = event.at("args").at("name");
    if (event.at("ph") != "X") continue;
    const int track = event.at("tid");
    EXPECT_GE(event.at("ts"), ends[track]) << "slices of one track overlap";
    ends[track] = event.at("ts").get<std::int64_t>() + event.at("dur").get<std::int64_t>();
    if (event.at("name").get<std::string>().starts_with("allgather")) {
      const std::int64_t began = starts.try_emplace(track, event.at("ts")).first->second;
      const std::int64_t waited = event.at("args").at("wait_us");
      if (event.at("name") == "allgather commit") {
        EXPECT_LE(waited, ends[track] - began - 19'000) << "work between start and wait is no wait";
      }
    }
    if (event.at("name") != "alltoall commit") continue;
    EXPECT_EQ(event.at("args").at("step"), ++commits[names.at(track)]);
  }
  for (int rank = 0; rank < launcher->size(); ++rank) {
    EXPECT_EQ(commits["rank " + std::to_string(rank)], kSteps);
  }
}

}  // namespace
}  // namespace landfall::test
