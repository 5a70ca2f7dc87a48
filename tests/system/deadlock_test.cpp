// Ranks that wait for one that will never answer, and ranks that only seem to.

#include <dlfcn.h>
#include <fmt/format.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <future>

#include "harness.hpp"

namespace landfall::test {
namespace {

using std::chrono::seconds;

/// A job with a word that nobody has set yet.
struct Stuck : Job {
  explicit Stuck(std::unique_ptr<Bootstrap> through = bootstrap()) : Job(std::move(through)) {}

  void await_flag() { wait_until(flag.data(), Compare::equal, 1); }
  void set_flags() {
    for (int target = 0; target < size(); ++target) atomic_add(flag.data(), 1, target);
  }

  Buffer<std::uint64_t> flag = allocate<std::uint64_t>(1);
};

TEST(Deadlock, ALeaverEndsWaitsForItsSignal) {
  Stuck job;
  std::mutex held;
  const auto park = [&] { const std::scoped_lock lock(held); };
  std::jthread idle_worker;
  const std::scoped_lock lock(held);
  idle_worker = std::jthread(park);
  EXPECT_TRUE(
      fails(Code::rank_aborted,
            "rank 0 on node 0 aborted: it is leaving the job, but rank 3 waits in wait_until", [&] {
              if (job.rank() == 0) job.leave();
              job.rank() == 1 ? job.await_flag() : job.wait_until([&] { return job.flag[0] != 0; });
            }));
}

TEST(Deadlock, RanksThatAllWaitForASignal) {
  Stuck job;
  EXPECT_TRUE(fails(Code::rank_aborted, "every rank waits for another", [&] { job.await_flag(); }));
}

TEST(Deadlock, ALeaverStrandsAWaiterThatOthersNeedInACollective) {
  Stuck job;
  const Team team = job.world().split(job.rank() == 0 ? 0 : 1, 0).value();
  EXPECT_TRUE(fails(Code::rank_aborted, "leaving the job", [&] {
    if (job.rank() == 0) job.leave();
    if (job.rank() == 1) job.await_flag();
    job.rank() == 2 ? job.world().barrier() : team.barrier();
  }));
}

TEST(Deadlock, TeamsAndPlansThatAreCalledInDifferentOrders) {
  Stuck job;
  const Team team = copy_of_world(job);
  Plan plan = team.plan({});
  EXPECT_TRUE(fails(Code::rank_aborted, "can never end", [&] {
    if (job.rank() == 0) team.barrier();
    if (job.rank() == 1) job.world().barrier();
    plan.start();
    job.rank() == 2 ? job.leave() : plan.wait();
  }));
}

TEST(Deadlock, NotWhileOneRankComputes) {
  Stuck job;
  if (job.rank() == 1) std::this_thread::sleep_for(seconds(6)), job.set_flags();
  if (job.rank() != 0) job.await_flag();
  job.leave();
}

TEST(Deadlock, NotWhileAnotherThreadOfAWaiterMayStillAct) {
  Stuck job;
  std::jthread sleeper;
  if (job.rank() == 1)
    sleeper = std::jthread([&] { std::this_thread::sleep_for(seconds(6)), job.set_flags(); });
  if (job.rank() != 0) job.await_flag();
  sleeper = {};
  job.leave();
}

// MPI's event loops look the same: they are older than the job, and they sleep in poll().
TEST(Deadlock, NotWhileAThreadFromBeforeTheJobAwaitsInput) {
  std::promise<Stuck*> joined;
  std::jthread reader([future = joined.get_future()]() mutable {
    Stuck& job = *future.get();
    if (job.rank() == 1) poll(nullptr, 0, 6000), job.set_flags();
  });
  Stuck job;
  joined.set_value(&job);
  job.await_flag();
  reader.join();
  job.leave();
}

TEST(Deadlock, NotBesideAThreadThatBeganWhileJoining) {
  struct Spawning : Bootstrap {
    int rank() const override { return launcher->rank(); }
    int size() const override { return launcher->size(); }
    std::vector<std::string> allgather(std::string_view mine) override {
      if (first) std::exchange(first, {})();
      return launcher->allgather(mine);
    }

    std::unique_ptr<Bootstrap> launcher = bootstrap();
    std::function<void()> first;
  };
  std::promise<Stuck*> joined;
  std::jthread worker;
  auto spawning = std::make_unique<Spawning>();
  spawning->first = [&] {
    worker = std::jthread([future = joined.get_future()]() mutable {
      Stuck& job = *future.get();
      if (job.rank() == 1) std::this_thread::sleep_for(seconds(6)), job.set_flags();
    });
  };
  Stuck job(std::move(spawning));
  joined.set_value(&job);
  job.await_flag();
  worker.join();
  job.leave();
}

TEST(Deadlock, NotBesideAWaitForAnotherProcess) {
  auto* done = static_cast<sem_t*>(
      mmap(nullptr, sizeof(sem_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  sem_init(done, 1, 0);
  Stuck job;
  std::jthread listener([&] { EXPECT_NO_THROW(job.await_flag()); });
  if (job.rank() == 1) {
    const pid_t helper = fork();
    if (helper == 0) sleep(6), _exit(sem_post(done));
    sem_wait(done);
    waitpid(helper, nullptr, 0);
    job.set_flags();
  }
  listener.join();
  job.leave();
}

TEST(Deadlock, NorAHangBesideTheLoadersLock) {
  sem_t loads;
  sem_init(&loads, 0, 0);
  const Setting address("SEMAPHORE", fmt::format("{}", fmt::ptr(&loads)));
  const std::jthread loader([] { EXPECT_NE(dlopen(WAITING_PLUGIN, RTLD_NOW), nullptr); });
  std::this_thread::sleep_for(milliseconds(200));  // Joining must not need that lock either.
  TestJob job;
  if (job.rank() == 1) std::this_thread::sleep_for(seconds(2));
  job.world().barrier();
  sem_post(&loads);
}

TEST(Deadlock, NotBesideAWaiterThatIsInItsHook) {
  Stuck job;
  std::jthread listener([&] { EXPECT_NO_THROW(job.await_flag()); });
  std::atomic<bool> has_slept = false;
  job.while_waiting([&, main = std::this_thread::get_id()] {
    if (job.rank() != 1 || std::this_thread::get_id() != main || has_slept.exchange(true)) return;
    std::this_thread::sleep_for(seconds(6));
    job.set_flags();
  });
  job.await_flag();
  listener.join();
  job.leave();
}

TEST(Deadlock, NotWhileAHookWorksInTurns) {
  Stuck job;
  const auto end = std::chrono::steady_clock::now() + seconds(7);
  job.while_waiting([&] {
    if (job.rank() != 1) return;
    std::this_thread::sleep_for(milliseconds(50));
    if (std::chrono::steady_clock::now() > end && job.flag[0] == 0) job.set_flags();
  });
  job.wait_until(job.flag.data(), Compare::not_equal, 0);
  job.while_waiting({});
  job.leave();
}

TEST(Deadlock, NotUntilAForkedChildHasEnded) {
  for (const bool stores : {true, false}) {
    Stuck job;
    const pid_t child = job.rank() == 1 ? fork() : -1;
    if (child == 0) {
      if (stores) closefrom(3), sleep(7), job.flag[0] = 1;
      _exit(0);
    }
    if (stores) {
      if (job.rank() == 1) job.await_flag();
      job.leave();
    } else {
      EXPECT_TRUE(fails(Code::rank_aborted, "can never end", [&] { job.await_flag(); }));
    }
    if (child > 0) waitpid(child, nullptr, 0);
  }
}

TEST(Deadlock, NotWithAChildThatWasForkedAtTheLimitOfDescriptors) {
  Stuck job;
  if (job.rank() != 1) return job.leave();
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit low{256, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  std::vector<int> fillers;
  for (int filler = 0; (filler = dup(2)) >= 0;) fillers.push_back(filler);
  const pid_t child = fork();
  if (child == 0) closefrom(3), sleep(7), job.flag[0] = 1, _exit(0);
  for (const int filler : fillers) close(filler);
  setrlimit(RLIMIT_NOFILE, &before);
  EXPECT_NO_THROW(job.await_flag());
  waitpid(child, nullptr, 0);
  job.leave();
}

TEST(Deadlock, NotBehindAQueueOfStartedSteps) {
  // Each step ends before its entry vote is due.
  const Setting network("LANDFALL_NETWORK", "delay=600us");
  const Setting driver("LANDFALL_DRIVER", "ranks");
  TestJob job;
  constexpr int kSteps = 12'000;
  const std::array mine = {job.rank()};
  std::vector<std::vector<int>> all(kSteps, std::vector<int>(job.size()));
  std::vector<Plan> steps;
  steps.reserve(kSteps);
  for (std::vector<int>& each : all)
    steps.push_back(job.world().start(make_exchange(Pattern::allgather, mine, each)));
  steps.back().wait();
  EXPECT_EQ(all.back().back(), job.size() - 1);
}

TEST(Deadlock, NotWhileConditionsMayTimeOut) {
  Stuck job;
  const auto end = std::chrono::steady_clock::now() + seconds(6);
  job.wait_until([&] { return std::chrono::steady_clock::now() > end; });
  job.leave();
}

}  // namespace
}  // namespace landfall::test
