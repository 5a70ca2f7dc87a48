#include "settings/memory.hpp"

#include <sys/stat.h>

#include "harness.hpp"

namespace landfall::test {
namespace {

bool is_aligned(const void* address, std::size_t alignment) {
  return reinterpret_cast<std::uintptr_t>(address) % alignment == 0;
}

/// Each rank's first word reaches its neighbour only if the buffer has one offset everywhere.
void expect_symmetric(TestJob& job, const Buffer<std::uint64_t>& buffer) {
  job.put(buffer.data(), std::array<std::uint64_t, 1>{100U + job.rank()}, job.next());
  job.world().barrier();
  EXPECT_EQ(buffer[0], 100 + job.previous());
}

TEST(Calls, AllocationsOfDifferingSizesAreSymmetric) {
  TestJob job;
  auto uneven = job.allocate<std::uint64_t>(1 + 1000 * job.rank());
  auto after = job.allocate<std::uint64_t>(1);
  EXPECT_EQ(uneven.size(), 1 + 1000 * job.rank());
  expect_symmetric(job, uneven);
  expect_symmetric(job, after);
  EXPECT_TRUE(job.allocate<char>(0).empty());

  if (job.rank() % 2 == 0) uneven.reset();
  expect_symmetric(job, job.allocate<std::uint64_t>(1));
}

TEST(Memory, FreedMemoryComesBackZeroed) {
  const Setting heap("LANDFALL_HEAP", "1MiB");
  TestJob job;
  for (int turn = 0; turn < 3; ++turn) {
    auto all = job.allocate<char>(1 << 20);
    EXPECT_EQ(std::ranges::count(all, 0), 1 << 20);
    std::ranges::fill(all, 'x');
  }
}

TEST(Memory, SparseBytesComeBackZeroedAndWithoutPages) {
  constexpr std::size_t kSparse = 64 << 20;
  Job job(bootstrap(), {.sparse_bytes = kSparse});
  const auto odd = job.allocate<char>(100);
  odd[99] = 'o';
  const std::array<std::size_t, 3> touched = {0, kSparse / 2, kSparse + 999};
  for (int turn = 0; turn < 2; ++turn) {
    const Allocation all = job.allocate_bytes(kSparse + 1000);
    for (const std::size_t at : touched)
      EXPECT_EQ(std::exchange(all.bytes()[at], std::byte{1}), std::byte{});
    struct stat file {};
    fstat(all.file().descriptor, &file);
    EXPECT_LT(file.st_blocks * 512, kSparse / 2);
  }
  EXPECT_EQ(odd[99], 'o');
}

TEST(Memory, ASparseBlockMovesWithoutItsHoles) {
  constexpr std::size_t kBytes = 32 << 20;
  const std::array<std::size_t, 4> touched = {0, 5000, kBytes / 2, kBytes - 1};
  // Past a block that lies in its way, and then down over its own place.
  for (const bool moves_up : {true, false}) {
    Job job(bootstrap(), {.sparse_bytes = (moves_up ? 3 : 1) * kBytes});
    Allocation before = job.allocate_bytes(moves_up ? 100 : 3 << 20);
    std::ranges::fill(before.bytes(), std::byte{9});
    Allocation block = job.allocate_bytes(kBytes);
    const Allocation after = job.allocate_bytes(100);
    before.reset();
    for (const std::size_t at : touched) block.bytes()[at] = std::byte{1};
    const std::byte* const place = block.bytes().data();
    job.reallocate_bytes(block, kBytes + (1 << 20));
    EXPECT_EQ(block.bytes().data() > place, moves_up);
    struct stat file {};
    fstat(block.file().descriptor, &file);
    EXPECT_LT(file.st_blocks * 512, kBytes / 2);
    for (const std::size_t at : touched)
      EXPECT_EQ(std::exchange(block.bytes()[at], std::byte{}), std::byte{1});
    EXPECT_EQ(std::ranges::count(block.bytes(), std::byte{}), block.bytes().size());
  }
}

TEST(Memory, ACopyOfAnImpossibleBlockIsOutOfMemory) {
  TestJob job;
  std::byte first{};
  for (const int bits : {60, 61, 62}) {
    const std::size_t bytes = std::size_t{1} << bits;
    const Exchange in_place{Pattern::alltoall, {&first, bytes}, {&first, bytes}};
    EXPECT_TRUE(fails(Code::out_of_memory, "private", [&] { job.world().run(in_place); }));
  }
  expect_working(job.world());
}

TEST(Memory, AllocationsAreAligned) {
  struct alignas(256) Wide {
    char first;
  };
  TestJob job;
  const auto odd = job.allocate<char>(1);
  const auto odd_private = job.allocate_private<char>(1);
  EXPECT_TRUE(is_aligned(job.allocate<char>(1).data(), 64));
  EXPECT_TRUE(is_aligned(job.allocate<Wide>(1).data(), 256));
  EXPECT_TRUE(is_aligned(job.allocate_private<Wide>(1).data(), 256));
  EXPECT_TRUE(is_aligned(job.allocate_bytes(1, 1, 2 << 20).bytes().data(), 2 << 20));
  EXPECT_TRUE(job.is_symmetric(odd.data(), 1));
  EXPECT_FALSE(job.is_symmetric(odd_private.data(), 1));
}

TEST(Memory, TheErrorOfAFullHeapGivesASizeThatDoes) {
  const auto allocate_both = [](Job& job) {
    const auto first = job.allocate<char>(600'000);
    job.allocate<char>(job.rank() == 1 ? 2'000'000 : 10);
  };
  {
    const Setting heap("LANDFALL_HEAP", "1MiB");
    TestJob job;
    EXPECT_TRUE(fails(Code::out_of_memory, "--heap 3MiB", [&] { allocate_both(job); }));
    EXPECT_TRUE(fails(Code::out_of_memory, "`count`", [&] { job.allocate<double>(SIZE_MAX); }));
    EXPECT_TRUE(
        fails(Code::out_of_memory, "private", [&] { job.allocate_private<double>(SIZE_MAX); }));
    expect_working(job.world());
  }
  const Setting heap("LANDFALL_HEAP", "3MiB");
  TestJob job;
  EXPECT_NO_THROW(allocate_both(job));
}

TEST(Memory, BuffersOutliveTheirJob) {
  Buffer<int> buffer;
  {
    TestJob job;
    buffer = job.allocate<int>(1);
    job.put(buffer.data(), std::array{7}, job.next());
  }
  EXPECT_EQ(buffer[0], 7);
}

TEST(Huge, OffsetsBeyondFourGibibytes) {
  constexpr std::uint64_t kFar = (std::uint64_t{1} << 32) + 4099;
  constexpr std::uint64_t kBlock = 30'000;
  const auto has_room = bootstrap()->allgather(available_memory("/") > 3 * kFar ? "yes" : "no");
  if (std::ranges::count(has_room, "no") != 0) GTEST_SKIP() << "needs 12 GiB of free memory";
  const Setting size("LANDFALL_HEAP", "4100MiB");
  TestJob job;
  ASSERT_EQ(job.size(), 2);
  auto heap = job.allocate<std::uint8_t>(kFar + 4 * kBlock);
  std::vector<std::uint8_t> send(2 * kBlock);
  for (int to = 0; to < 2; ++to)
    fill(std::span(send).subspan(to * kBlock, kBlock), {job.rank(), to});
  const Sizes counts = {kBlock, kBlock};
  const Sizes offsets = {kFar + kBlock, kFar};
  job.world().alltoallv(send, {counts}, heap, {counts, offsets});
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(holds(heap.subspan(offsets[i], kBlock), {i, job.rank()}));

  // And back again, from there.
  std::vector<std::uint8_t> back(send.size());
  job.world().alltoallv(heap, {counts, offsets}, back, {counts});
  EXPECT_TRUE(back == send);

  job.put(&heap[kFar + 2 * kBlock], send, job.next());
  job.fence(job.next());
  std::ranges::fill(back, 0);
  job.get(back, &heap[kFar + 2 * kBlock], job.next());
  EXPECT_TRUE(back == send);
  job.world().barrier();
  EXPECT_EQ(std::ranges::count(heap.subspan(0, 1 << 20), 0), 1 << 20) << "an offset wrapped";
}

TEST(Limits, ALargePrivateAllocationHoldsUpNoOtherThread) {
  constexpr std::int64_t kLarge = 512 << 20;
  TestJob job;
  const Allocation small = job.allocate_bytes(1);
  if (job.rank() != 0) return;
  const auto taken = [&] {
    struct stat file {};
    fstat(small.file().descriptor, &file);
    return file.st_blocks * 512;
  };
  // Allocation::file() needs the memory's lock, as the end of a step does.
  std::atomic<bool> has_seen_a_part = false;
  const std::jthread watcher([&](const std::stop_token& stop) {
    for (std::int64_t before = 0; !stop.stop_requested();) {
      const std::int64_t now = taken();
      if (before > kLarge / 8 && before < now && now < kLarge * 7 / 8) has_seen_a_part = true;
      before = now;
    }
  });
  for (int turn = 0; turn < 10 && !has_seen_a_part; ++turn) job.allocate_private_bytes(kLarge);
  EXPECT_TRUE(has_seen_a_part);
}

}  // namespace
}  // namespace landfall::test
