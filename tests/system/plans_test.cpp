#include "harness.hpp"

namespace landfall::test {
namespace {

struct Planned {
  explicit Planned(Job& job)
      : send(job.allocate_private<std::uint64_t>(1100 * job.size())),
        receive(job.allocate_private<std::uint64_t>(send.size())),
        plan(job.world().plan_alltoall(send, receive)) {}

  Buffer<std::uint64_t> send;
  Buffer<std::uint64_t> receive;
  Plan plan;
};

TEST(Calls, APlanRunsWithAndWithoutRelease) {
  TestJob job;
  Planned it(job);
  EXPECT_TRUE(it.plan.test());
  for (int step = 0; step < 8; ++step) {
    fill_alltoall(job.world(), it.send, step);
    it.plan.start();
    if (step % 2 == 0) it.plan.wait();
    EXPECT_TRUE(eventually([&] { return it.plan.test(); }));
    EXPECT_EQ(job.last_step().step, step + 1);
    EXPECT_TRUE(holds_alltoall(job.world(), it.receive, step));
    if ((job.rank() + step) % 3 != 0) it.plan.release();
    if (step % 4 == 0) expect_working(job.world());
  }
}

TEST(Calls, PlansAreAwaitedInAnyOrder) {
  TestJob job;
  std::array plans = {Planned(job), Planned(job), Planned(job)};
  for (int step = 0; step < 9; step += 3) {
    for (int i = 0; i < 3; ++i) {
      const int which = (job.rank() + i) % 3;
      fill_alltoall(job.world(), plans[which].send, step + which);
      plans[which].plan.start();
    }
    for (int i = 0; i < 3; ++i) {
      const int which = (job.rank() / 2 + 2 * i) % 3;
      plans[which].plan.wait();
      EXPECT_TRUE(holds_alltoall(job.world(), plans[which].receive, step + which));
    }
  }
}

void expect_commit_without_a_call(int prompt_steps) {
  TestJob job;
  auto flag = job.allocate<std::uint64_t>(1);
  Planned it(job);
  for (int step = 0; step < prompt_steps; ++step) it.plan.start(), it.plan.wait();
  fill_alltoall(job.world(), it.send, 1);
  it.plan.start();
  if (job.rank() == 0) {
    it.plan.wait();
    for (int rank = 0; rank < job.size(); ++rank) job.atomic_add(flag.data(), 1, rank);
  }
  EXPECT_TRUE(eventually([&] { return __atomic_load_n(flag.data(), __ATOMIC_ACQUIRE) == 1; }));
  it.plan.wait();
  EXPECT_TRUE(holds_alltoall(job.world(), it.receive, 1));
}

TEST(Calls, APlanRunsOnOrdinaryMemory) {
  TestJob job;
  // Blocks that neighbours carry, and blocks that their source sends itself.
  for (const std::size_t words : {3, 1100, 9000}) {
    Sizes send(words * job.size());
    Sizes receive(send.size());
    Plan plan = job.world().plan_alltoall(send, receive);
    for (int step = 0; step < 3; ++step) {
      if (step == 1) plan.release();
      fill_alltoall(job.world(), send, step);
      plan.start();
      plan.wait();
      EXPECT_TRUE(holds_alltoall(job.world(), receive, step));
    }
  }
}

TEST(Calls, ATeamsStartedStepsMatchBlockingOnesAndEndInAnyOrder) {
  constexpr int kSteps = 100;
  TestJob job;
  std::vector<Sizes> sends(kSteps, Sizes(2 * job.size()));
  std::vector<Sizes> receives = sends;
  std::vector<Plan> plans;
  for (int step = 0; step < kSteps; ++step) {
    fill_alltoall(job.world(), sends[step], step);
    const Exchange exchange = make_exchange(Pattern::alltoall, sends[step], receives[step]);
    if (job.rank() == 1 && step % 50 == 0) {
      job.world().run(exchange);
    } else {
      plans.push_back(job.world().start(exchange));
    }
  }
  for (; !plans.empty(); plans.pop_back()) plans.back().wait();
  for (int step = 0; step < kSteps; ++step)
    EXPECT_TRUE(holds_alltoall(job.world(), receives[step], step));
  Plan once = job.world().start({});
  once.wait();
  EXPECT_TRUE(fails(Code::invalid_argument, "runs only once", [&] { once.start(); }));
}

TEST(Calls, APlanCommitsWhileItsCallerMakesNoCall) { expect_commit_without_a_call(0); }
TEST(Calls, APlanCommitsAloneThoughItsCallerUsedToWaitAtOnce) { expect_commit_without_a_call(6); }

TEST(Calls, APlanCopiesItsLayouts) {
  TestJob job;
  auto send = job.allocate<std::uint64_t>(50 * job.size());
  auto receive = job.allocate<std::uint64_t>(send.size());
  Sizes counts(job.size(), 50);
  Plan uneven = job.world().plan_alltoallv(send, {counts}, receive, {counts});
  Plan gather = job.world().plan_allgather(send.subspan(0, 50), receive);
  std::ranges::fill(counts, 0);
  fill_alltoall(job.world(), send, 1);
  uneven.start();
  uneven.wait();
  EXPECT_TRUE(holds_alltoall(job.world(), receive, 1));
  gather.start();
  gather.wait();
  for (int i = 0; i < job.size(); ++i) EXPECT_TRUE(holds(receive.subspan(50 * i, 50), {i, 0, 1}));
}

TEST(Calls, DestroyingAPlanFinishesItsStepOrTakesBackItsRelease) {
  TestJob job;
  Planned it(job);
  fill_alltoall(job.world(), it.send, 1);
  it.plan.start();
  it.plan = job.world().plan_alltoall(it.send, it.receive);
  EXPECT_TRUE(holds_alltoall(job.world(), it.receive, 1));

  it.plan.release();
  { const Plan dropped = std::move(it.plan); }
  fill_alltoall(job.world(), it.send, 2);
  job.world().alltoall(it.send, it.receive);
  EXPECT_TRUE(holds_alltoall(job.world(), it.receive, 2));
}

}  // namespace
}  // namespace landfall::test
