// A call that lacks memory on one rank leaves no trace, so that rank may call again.

#include <sys/resource.h>

#include "base/scope_exit.hpp"
#include "harness.hpp"
#include "limits.hpp"

namespace landfall::test {
namespace {

std::vector<Allocation> take_all_private_memory(Job& job) {
  std::vector<Allocation> hoard;
  const auto take_all = [&](std::size_t bytes) {
    for (;;) hoard.push_back(job.allocate_private_bytes(bytes));
  };
  for (std::size_t bytes = 8 << 20; bytes >= 64; bytes /= 2)
    EXPECT_TRUE(fails(Code::out_of_memory, "private", [&] { take_all(bytes); }));
  return hoard;
}

/// Runs `call`. Rank 1 first takes all its private memory, and frees a little after each refusal.
void retry_until_there_is_room(TestJob& job, const std::function<void()>& call) {
  if (job.rank() != 1) return call();
  std::vector<Allocation> hoard = take_all_private_memory(job);
  const std::size_t hoarded = hoard.size();
  for (; !hoard.empty(); hoard.pop_back()) {
    const testing::AssertionResult is_refused = fails(Code::out_of_memory, "private", call);
    if (is_refused) continue;
    EXPECT_STREQ(is_refused.message(), "the call succeeded");
    EXPECT_LT(hoard.size(), hoarded) << "nothing was refused";
    return;
  }
  call();
}

TEST(Scarcity, ARefusedCallCanBeRepeated) {
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{48 << 20, before.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small);
  const ScopeExit restores([&] { setrlimit(RLIMIT_FSIZE, &before); });
  TestJob job;
  const Team& world = job.world();

  std::vector<Team> teams;
  teams.push_back(copy_of_world(job));  // It takes the slot that joining has left over.
  for (int i = 0; i < 3; ++i)
    retry_until_there_is_room(job, [&] { teams.push_back(copy_of_world(job)); });
  retry_until_there_is_room(job, [&] { teams.push_back(world.split(0, 0).value()); });
  for (int step = 0; const Team& team : teams) expect_working(team, ++step);

  Sizes send(5000 * job.size());
  Sizes receive(send.size());
  const Exchange exchange = make_exchange(Pattern::alltoall, send, receive);
  const std::array<std::function<void()>, 3> calls = {
      [&] { world.run(exchange); },
      [&] { world.start(exchange).wait(); },
      [&] { world.plan(exchange).start(); },
  };
  for (int step = 0; const auto& call : calls) {
    fill_alltoall(world, send, ++step);
    retry_until_there_is_room(job, call);
    EXPECT_TRUE(holds_alltoall(world, receive, step));
  }
  for (const std::size_t count : {1000, 100'000}) {
    Sizes ones(count, 1);
    retry_until_there_is_room(job, [&] { world.allreduce(ones, Reduction::sum); });
    EXPECT_EQ(std::ranges::count(ones, job.size()), count);
  }
}

/// The root needs more for its answers than for the wishes. It frees 64 bytes after each refusal.
TEST(LargeSplit, IsNotRefusedAfterItsFirstStep) {
  const auto limit = lower_limit(RLIMIT_FSIZE, 512 << 20);
  Job job(bootstrap());
  std::vector<Allocation> spare;
  while (job.rank() == 0 && spare.size() < 1000) spare.push_back(job.allocate_private_bytes(64));
  const auto hoard = job.rank() == 0 ? take_all_private_memory(job) : std::vector<Allocation>();
  const std::uint64_t step = job.last_step().step;
  for (;; spare.pop_back()) {
    try {
      EXPECT_TRUE(job.world().split(0, 0));
      return job.leave();
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("private memory"));
      if (error.ends_job()) return;
      ASSERT_EQ(job.last_step().step, step);
      ASSERT_FALSE(spare.empty());
    }
  }
}

}  // namespace
}  // namespace landfall::test
