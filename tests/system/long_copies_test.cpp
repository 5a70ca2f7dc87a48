// A rank must answer its peers during its own long copies, or they take the link for dead. Nor is
// it deadlocked then.

#include <sys/mman.h>

#include <csignal>

#include "harness.hpp"

namespace landfall::test {
namespace {

/// Memory whose first use takes 6 s, or longer.
class SlowMemory {
 public:
  static constexpr std::size_t kBytes = 4 << 20;

  explicit SlowMemory(std::size_t bytes = kBytes, milliseconds time = milliseconds(6000))
      : bytes_(bytes) {
    piece_time = time / (bytes / kPieceBytes);
    struct sigaction action = {};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int /*signal*/, siginfo_t* fault, void* /*context*/) {
      touched += kPieceBytes;
      std::this_thread::sleep_for(piece_time);
      const std::size_t offset = static_cast<std::byte*>(fault->si_addr) - start;
      mprotect(start + offset / kPieceBytes * kPieceBytes, kPieceBytes, PROT_READ | PROT_WRITE);
    };
    start = static_cast<std::byte*>(
        mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    sigaction(SIGSEGV, &action, &before_);
  }
  SlowMemory(const SlowMemory&) = delete;
  SlowMemory& operator=(const SlowMemory&) = delete;
  ~SlowMemory() {
    sigaction(SIGSEGV, &before_, nullptr);
    munmap(start, bytes_);
  }

  static inline std::byte* start = nullptr;
  static inline std::atomic<std::size_t> touched = 0;

 private:
  static constexpr std::size_t kPieceBytes = 128 << 10;
  static inline milliseconds piece_time;

  std::size_t bytes_;
  struct sigaction before_ = {};
};

TEST(LongCopies, ThePackingAtAPlansStartIsNoSilence) {
  TestJob job;
  const SlowMemory slow;
  std::vector<std::byte> quick(SlowMemory::kBytes);
  const std::span<std::byte> both(job.rank() == 0 ? SlowMemory::start : quick.data(), quick.size());
  Plan plan = job.world().plan_alltoall(both, both);
  if (job.rank() != 0) std::this_thread::sleep_for(milliseconds(100));
  plan.start();
  EXPECT_NO_THROW(plan.wait());
}

TEST(LongCopies, ThePackingInACallIsNoDeadlock) {
  TestJob job;
  std::vector<std::byte> quick(8 * SlowMemory::kBytes);
  const SlowMemory slow(quick.size(), milliseconds(15'000));
  const std::span<std::byte> both(job.rank() == 0 ? SlowMemory::start : quick.data(), quick.size());
  EXPECT_NO_THROW(job.world().alltoall(both, both));
}

TEST(LongCopies, ACheckpointAndAReservationEndWithTheJob) {
  Job job(bootstrap());
  constexpr std::size_t kBytes = 32 * SlowMemory::kBytes;
  const SlowMemory slow(kBytes, milliseconds(40'000));
  const std::span<std::byte> state(SlowMemory::start, job.rank() == 0 ? kBytes : 0);
  const std::jthread aborts([&](const std::stop_token& stop) {
    while (SlowMemory::touched == 0 && !stop.stop_requested())
      std::this_thread::sleep_for(milliseconds(1));
    job.abort("enough");
  });
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.checkpoint(1, state); }));
  EXPECT_LT(SlowMemory::touched, kBytes / 2);
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.allocate_private<char>(kBytes); }));
}

/// The job fails while rank 0 zeroes the first page.
/// Has rank 0 abort the job in the middle of its first store to `page`.
class AbortAtStore {
 public:
  AbortAtStore(Job& job, std::byte* page) {
    if (job.rank() != 0) return;
    guarded = page;
    is_storing = has_failed = false;
    std::signal(SIGSEGV, [](int) {
      for (is_storing = true; !has_failed;) usleep(1000);
      mprotect(guarded, 1, PROT_READ | PROT_WRITE);
    });
    EXPECT_EQ(mprotect(page, 1, PROT_NONE), 0);
    aborts_ = std::jthread([&job] {
      EXPECT_TRUE(eventually([] { return is_storing.load(); }));
      job.abort("enough");
      has_failed = true;
    });
  }
  AbortAtStore(const AbortAtStore&) = delete;
  AbortAtStore& operator=(const AbortAtStore&) = delete;
  ~AbortAtStore() { std::signal(SIGSEGV, SIG_DFL); }

 private:
  static inline std::byte* guarded = nullptr;
  static inline std::atomic<bool> is_storing;
  static inline std::atomic<bool> has_failed;

  std::jthread aborts_;
};

constexpr std::size_t kUsedBytes = 7 << 20;

/// Returns the heap's start. Its byte before kUsedBytes is then 1.
std::byte* use_heap(Job& job) {
  auto earlier = job.allocate<std::byte>(kUsedBytes);
  earlier[kUsedBytes - 1] = std::byte{1};
  return earlier.data();
}

TEST(LongCopies, TheZeroesOfAnAllocationEndWithTheJob) {
  Job job(bootstrap());
  std::byte* const start = use_heap(job);
  const AbortAtStore aborts(job, start);
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.allocate<std::byte>(kUsedBytes); }));
  EXPECT_TRUE(job.rank() != 0 || start[kUsedBytes - 1] == std::byte{1}) << "it went on to the end";
}

TEST(LongCopies, TheZeroesOfAGrowingBlockEndWithTheJob) {
  constexpr std::size_t kOldBytes = 1 << 20;
  Job job(bootstrap());
  std::byte* const start = use_heap(job);
  Allocation block = job.allocate_bytes(kOldBytes);
  std::ranges::fill(block.bytes(), std::byte{2});
  const AbortAtStore aborts(job, start + kOldBytes);
  EXPECT_TRUE(
      fails(Code::rank_aborted, "enough", [&] { job.reallocate_bytes(block, kUsedBytes); }));
  EXPECT_TRUE(job.rank() != 0 || start[kUsedBytes - 1] == std::byte{1}) << "it went on to the end";
  EXPECT_EQ(block.bytes().size(), kOldBytes);
  EXPECT_EQ(std::ranges::count(block.bytes(), std::byte{2}), kOldBytes);
  EXPECT_TRUE(job.is_symmetric(start, kOldBytes));
  EXPECT_FALSE(job.is_symmetric(start + kOldBytes, 1));
}

TEST(LongCopies, AGetWithinTheNodeIsNoSilence) {
  TestJob job;
  const SlowMemory slow;
  auto source = job.allocate<std::byte>(SlowMemory::kBytes);
  if (job.rank() == 0) {
    job.get_bytes(SlowMemory::start, source.data(), SlowMemory::kBytes, 1);
  } else {
    std::this_thread::sleep_for(milliseconds(100));
  }
  EXPECT_NO_THROW(job.world().barrier());
}

}  // namespace
}  // namespace landfall::test
