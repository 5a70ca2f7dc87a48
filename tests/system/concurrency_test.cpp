// Many steps at once, and calls of several steps that something tries to interrupt.

#include "harness.hpp"

namespace landfall::test {
namespace {

void expect_sums(const Team& team, std::size_t count) {
  Sizes values(count, team.rank() + 1);
  team.allreduce(values, Reduction::sum);
  EXPECT_EQ(std::ranges::count(values, team.size() * (team.size() + 1) / 2), count);
}

TEST(Concurrency, RanksMayEnterManyTeamsInOppositeOrders) {
  constexpr int kTeams = 140;
  TestJob job;
  std::vector<Team> teams;
  teams.reserve(kTeams);
  for (int i = 0; i < kTeams; ++i) teams.push_back(copy_of_world(job));
  if (job.rank() % 2 != 0) std::ranges::reverse(teams);
  std::vector<std::jthread> threads;
  for (const Team& team : teams) {
    threads.emplace_back([&] {
      expect_working(team);
      expect_sums(team, 9000);
    });
    std::this_thread::sleep_for(milliseconds(1));
  }
}

TEST(Concurrency, ManyStartedPlansLeaveRoomForOtherCalls) {
  constexpr int kPlans = 300;
  TestJob job;
  const std::size_t size = job.size();
  auto send = job.allocate<std::uint64_t>(size * kPlans);
  auto receive = job.allocate<std::uint64_t>(send.size());
  std::vector<Plan> plans;
  for (int i = 0; i < kPlans; ++i) {
    fill_alltoall(job.world(), send.subspan(i * size, size), i);
    plans.push_back(
        job.world().plan_alltoall(send.subspan(i * size, size), receive.subspan(i * size, size)));
  }
  if (job.rank() % 2 != 0) std::ranges::reverse(plans);
  for (Plan& plan : plans) job.rank() == 0 ? plan.release() : plan.start();
  expect_sums(job.world(), 20'000);
  if (job.rank() == 0) std::ranges::for_each(plans, &Plan::start);
  std::ranges::for_each(plans, &Plan::wait);
  for (int i = 0; i < kPlans; ++i)
    EXPECT_TRUE(holds_alltoall(job.world(), receive.subspan(i * size, size), i));
}

/// On rank 0 two threads compete for the world, and each calls again until it is served. All the
/// calls are alike, so any order of whole calls is right.
void compete(Job& job, const std::function<void()>& call) {
  const auto repeat = [&](int times) {
    while (times > 0) {
      try {
        call();
        --times;
      } catch (const Error& error) {
        ASSERT_THAT(error.what(), testing::HasSubstr("two threads"));
        std::this_thread::yield();
      }
    }
  };
  if (job.rank() != 0) return repeat(100);
  const std::jthread other(repeat, 50);
  repeat(50);
}

TEST(Concurrency, AnotherThreadCannotGetBetweenThePartsOfAnAllreduce) {
  TestJob job;
  compete(job, [&] { expect_sums(job.world(), 9000); });
}

TEST(Concurrency, AnotherThreadCannotGetBetweenThePartsOfAnAllocation) {
  TestJob job;
  std::mutex mutex;
  std::vector<Buffer<int>> buffers;
  compete(job, [&] {
    Buffer<int> buffer = job.allocate<int>(1);
    const std::scoped_lock lock(mutex);
    buffers.push_back(std::move(buffer));
  });
  std::ranges::sort(buffers, {}, &Buffer<int>::data);
  for (int i = 0; i < std::ssize(buffers); ++i) job.atomic_add(buffers[i].data(), i, job.next());
  job.world().barrier();
  for (int i = 0; i < std::ssize(buffers); ++i) EXPECT_EQ(buffers[i][0], i);
}

}  // namespace
}  // namespace landfall::test
