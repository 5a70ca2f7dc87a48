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
TEST(LongCopies, TheZeroesOfAnAllocationEndWithTheJob) {
  constexpr std::size_t kBytes = 7 << 20;
  Job job(bootstrap());
  static std::byte* start = nullptr;
  static std::atomic<bool> is_zeroing = false;
  static std::atomic<bool> has_failed = false;
  {
    auto earlier = job.allocate<std::byte>(kBytes);
    start = earlier.data();
    earlier[kBytes - 1] = std::byte{1};
  }
  std::signal(SIGSEGV, [](int) {
    for (is_zeroing = true; !has_failed;) usleep(1000);
    mprotect(start, 1, PROT_READ | PROT_WRITE);
  });
  std::jthread aborts;
  if (job.rank() == 0) {
    ASSERT_EQ(mprotect(start, 1, PROT_NONE), 0);
    aborts = std::jthread([&] {
      EXPECT_TRUE(eventually([] { return is_zeroing.load(); }));
      job.abort("enough");
      has_failed = true;
    });
  }
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.allocate<std::byte>(kBytes); }));
  EXPECT_TRUE(job.rank() != 0 || start[kBytes - 1] == std::byte{1}) << "it went on to the end";
  std::signal(SIGSEGV, SIG_DFL);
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
