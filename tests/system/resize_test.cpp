#include <sys/mman.h>
#include <sys/resource.h>

#include <csignal>

#include "harness.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t kKibibyte = 1024;

/// Puts to the end of the neighbour's block, which works only if it has one offset everywhere.
void expect_symmetric(TestJob& job, const Allocation& block) {
  const auto mine = static_cast<std::byte>(1 + job.rank());
  job.put(&block.bytes().back(), std::array{mine}, job.next());
  job.world().barrier();
  EXPECT_EQ(block.bytes().back(), static_cast<std::byte>(1 + job.previous()));
}

TEST(Memory, ABlockGrowsAndShrinksWhereItIs) {
  const Setting heap("LANDFALL_HEAP", "1MiB");
  TestJob job;
  Allocation block = job.allocate_bytes(900 * kKibibyte);
  const std::byte* address = block.bytes().data();
  fill(block.bytes(), {job.rank()});
  job.reallocate_bytes(block, 1000);
  EXPECT_NO_THROW(job.allocate_bytes(1000 * kKibibyte));
  job.reallocate_bytes(block, 1024, kKibibyte);
  EXPECT_EQ(block.bytes().data(), address);
  EXPECT_TRUE(holds(block.bytes().first(1000), {job.rank()}));
  EXPECT_EQ(std::ranges::count(block.bytes().subspan(1000), std::byte{}), 1024 * kKibibyte - 1000);
  job.world().barrier();
  expect_symmetric(job, block);
}

TEST(Memory, ABlockMovesOverItselfIfOneRankHasNoRoomBehindIt) {
  const Setting heap("LANDFALL_HEAP", "1MiB");
  TestJob job;
  Allocation before = job.allocate_bytes(200 * kKibibyte);
  Allocation block = job.allocate_bytes(600 * kKibibyte);
  Allocation behind = job.allocate_bytes(64);
  const std::byte* start = before.bytes().data();
  fill(block.bytes(), {job.rank()});
  if (job.rank() != 1) behind.reset();

  EXPECT_TRUE(fails(Code::out_of_memory, "--heap", [&] { job.reallocate_bytes(block, 700'000); }));
  EXPECT_TRUE(holds(block.bytes(), {job.rank()}));
  EXPECT_TRUE(job.is_symmetric(block.bytes().data(), 600 * kKibibyte));

  before.reset();
  job.reallocate_bytes(block, 700'000);
  EXPECT_EQ(block.bytes().data(), start);
  EXPECT_TRUE(holds(block.bytes().first(600 * kKibibyte), {job.rank()}));
  expect_symmetric(job, block);
}

TEST(Memory, APlanOutlastsAFailedResizeOfItsBlock) {
  TestJob job;
  auto send = job.allocate<std::uint64_t>(job.size());
  Allocation block = job.allocate_bytes(send.size(), sizeof send[0]);
  const Words receive(reinterpret_cast<std::uint64_t*>(block.bytes().data()), send.size());
  Plan plan = job.world().plan_alltoall(send, receive);
  EXPECT_TRUE(fails(Code::out_of_memory, "--heap", [&] { job.reallocate_bytes(block, 1 << 30); }));
  fill_alltoall(job.world(), send, 1);
  plan.start();
  plan.wait();
  EXPECT_TRUE(holds_alltoall(job.world(), receive, 1));
}

TEST(Memory, ResizingRefusesWhatIsNotOneFreeSymmetricBlock) {
  TestJob job;
  std::array blocks = {job.allocate_bytes(64 * job.size()), job.allocate_bytes(64 * job.size())};
  Allocation local = job.allocate_private_bytes(64);
  Allocation none;
  for (Allocation* block : {&local, &none}) {
    EXPECT_TRUE(fails(Code::invalid_argument, "`block`", [&] { job.reallocate_bytes(*block, 1); }));
  }
  EXPECT_TRUE(fails(Code::mismatch, "different blocks",
                    [&] { job.reallocate_bytes(blocks[job.rank() % 2], 1); }));
  Plan plan = job.world().plan_alltoall(blocks[0].bytes(), blocks[1].bytes());
  plan.start();
  EXPECT_TRUE(fails(Code::invalid_argument, "plan", [&] { job.reallocate_bytes(blocks[1], 1); }));
  plan.wait();
}

/// Rank 1 is stopped by a page fault as it begins to move its block, and then aborts the job.
TEST(Limits, AResizeThatTheJobsEndOvertakesIsDoneOrChangesNothing) {
  static std::atomic<bool> is_moving;
  Job job(bootstrap());
  Allocation before = job.allocate_bytes(4 * kKibibyte);
  Allocation block = job.allocate_bytes(7000 * kKibibyte);
  const Allocation behind = job.allocate_bytes(64);
  fill(block.bytes(), {job.rank()});
  const std::span old = block.bytes();
  const std::span gap = before.bytes();
  before.reset();
  std::jthread aborter;
  if (job.rank() == 1) {
    mprotect(gap.data(), gap.size(), PROT_NONE);
    std::signal(SIGSEGV, [](int) { is_moving = true; });  // The store is tried again and again.
    aborter = std::jthread([&] {
      EXPECT_TRUE(eventually([] { return is_moving.load(); }));
      std::this_thread::sleep_for(milliseconds(200));
      job.abort("enough");
      mprotect(gap.data(), gap.size(), PROT_READ | PROT_WRITE);
    });
  }
  try {
    job.reallocate_bytes(block, old.size() + kKibibyte);
    EXPECT_TRUE(holds(block.bytes().first(old.size()), {job.rank()}));
  } catch (const Error&) {
    EXPECT_TRUE(holds(old, {job.rank()}));
  }
  std::signal(SIGSEGV, SIG_DFL);
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.world().barrier(); }));
}

TEST(Limits, AHookThatThrowsAfterTheMoveLeavesTheBlockWhereTheResultSays) {
  Job job(bootstrap());
  Allocation before = job.allocate_bytes(64 * kKibibyte);
  Allocation block = job.allocate_bytes(1000 * kKibibyte);
  const Allocation behind = job.allocate_bytes(64);
  fill(block.bytes(), {job.rank()});
  const std::span old = block.bytes();
  static std::span<std::byte> gap;
  gap = before.bytes();
  before.reset();
  if (job.rank() == 1) {  // It is slow to move, so that the others wait in their last vote.
    mprotect(gap.data(), gap.size(), PROT_NONE);
    std::signal(SIGSEGV,
                [](int) { sleep(1), mprotect(gap.data(), gap.size(), PROT_READ | PROT_WRITE); });
  }
  job.while_waiting([&] {
    if (job.rank() == 0 && block.bytes().data() != old.data()) throw std::logic_error("unforeseen");
  });
  EXPECT_NO_THROW(job.reallocate_bytes(block, old.size() + kKibibyte));
  EXPECT_TRUE(holds(block.bytes().first(old.size()), {job.rank()}));
  std::signal(SIGSEGV, SIG_DFL);
  EXPECT_TRUE(fails(Code::rank_aborted, "hook", [&] { job.world().barrier(); }));
}

std::int64_t page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(Limits, ScratchSpaceKeepsItsPagesFromStepToStep) {
  TestJob job;
  constexpr std::size_t kPages = 10'000;  // More than is kept of what a program frees.
  Sizes values(kPages * 512, job.rank());
  const auto step = [&] { job.world().allreduce(values, Reduction::max); };
  step();
  const std::int64_t before = page_faults();
  step();
  step();
  EXPECT_LT(page_faults() - before, kPages / 10);
  EXPECT_EQ(values.back(), job.size() - 1);
}

}  // namespace
}  // namespace landfall::test
