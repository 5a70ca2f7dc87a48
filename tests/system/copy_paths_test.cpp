// Whoever copies a rank's ordinary memory heeds its protection, and has stopped when the rank
// learns of the job's end.

#include <sys/mman.h>

#include <csignal>
#include <cstring>

#include "harness.hpp"
#include "rights.hpp"

namespace landfall::test {
namespace {

/// Rows with a gap after each, and more of them than a step may copy. Nobody touches their pages
/// ahead of the blocks.
class Field {
 public:
  static constexpr std::size_t kBytes = 64 << 20;

  explicit Field(std::int64_t row)
      : extents_{kBytes / row / 2, std::uint64_t(row)}, strides_{2 * row, 1} {}
  Field(const Field&) = delete;
  Field& operator=(const Field&) = delete;
  ~Field() { munmap(start_, kBytes); }

  std::span<char> bytes() const { return {static_cast<char*>(start_), kBytes}; }
  Layout layout() const { return {{}, {}, extents_, strides_}; }
  /// A page that begins with a row, amid the block of that one of two ranks.
  char* page_of(int rank) const { return &bytes()[rank * kBytes / 2 + kBytes / 4 + (128 << 10)]; }

 private:
  std::array<std::uint64_t, 2> extents_;
  std::array<std::int64_t, 2> strides_;
  void* start_ = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
};

/// For a job of two ranks. The parameter is the length of a row, since the kernel copies no short
/// ones.
class CopyPaths : public testing::TestWithParam<std::int64_t> {
 protected:
  static void SetUpTestSuite() {
    if (std::getenv("WITHOUT_CALLS_BY_PID") != nullptr) forbid_calls_by_pid();
  }
  CopyPaths() {
    struct sigaction action {};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int, siginfo_t* info, void*) {
      auto* address = static_cast<char*>(info->si_addr);
      on_fault(address - reinterpret_cast<std::uintptr_t>(address) % getpagesize());
    };
    sigaction(SIGSEGV, &action, nullptr);
    std::ranges::fill(send_.bytes(), 7);
  }
  void TearDown() override { std::signal(SIGSEGV, SIG_DFL); }

  static void unprotect(char* page) { mprotect(page, 1, PROT_READ | PROT_WRITE); }
  Exchange exchange() const {
    return make_exchange(Pattern::alltoall, send_.bytes(), receive_.bytes(), 0, send_.layout(),
                         receive_.layout());
  }

  /// Rank 0 calls `end` while one of its threads is held up within a copy to `receive_`. With
  /// `fails_first`, the job has failed by then.
  void expect_end_to_await_copy(bool fails_first, const std::function<void(Job&)>& end) {
    Job job(bootstrap());
    std::atomic<bool> is_held = false;
    std::atomic<bool> is_ending = false;
    on_fault = [&](char* page) {
      is_held = true;
      while (!is_ending) usleep(1000);
      sleep(1);  // Longer than a verdict takes.
      is_held = false;
      unprotect(page);
    };
    if (job.rank() == 0) mprotect(receive_.page_of(1), 1, PROT_NONE);
    const Plan step = job.world().start(exchange());
    EXPECT_TRUE(eventually([&] { return job.rank() == 1 || is_held; }));
    bootstrap()->allgather("");
    if (job.rank() == 1 && fails_first) job.abort("enough");
    bootstrap()->allgather("");
    is_ending = true;
    if (job.rank() == 0) end(job);
    EXPECT_FALSE(is_held) << "the copy goes on after the job's end";
    EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.world().barrier(); }));
  }

  static inline std::function<void(char* page)> on_fault;
  const Field send_{GetParam()};
  const Field receive_{GetParam()};
};

TEST_P(CopyPaths, RunTheHandlerOfAProtectedPage) {
  TestJob job;
  char* lazy = send_.page_of(job.next());
  char* watched = receive_.page_of(job.next());
  std::atomic<bool> has_seen_write = false;
  on_fault = [&](char* page) {
    if (page == watched) return has_seen_write = true, unprotect(page);
    // It appears whole, since another thread may be copying the same page.
    const std::size_t size = getpagesize();
    void* whole = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mremap(std::memset(whole, 7, size), size, size, MREMAP_MAYMOVE | MREMAP_FIXED, page);
  };
  madvise(lazy, 1, MADV_DONTNEED);
  mprotect(lazy, 1, PROT_NONE);
  mprotect(watched, 1, PROT_READ);
  job.world().run(exchange());
  EXPECT_EQ(std::ranges::count(receive_.bytes(), 7), Field::kBytes / 2);
  EXPECT_TRUE(has_seen_write);
}

TEST_P(CopyPaths, HaveStoppedWhenAbortReturns) {
  expect_end_to_await_copy(false, [](Job& job) { job.abort("enough"); });
}

TEST_P(CopyPaths, HaveStoppedWhenAnAllocationThrowsTheJobsError) {
  expect_end_to_await_copy(true, [](Job& job) {
    EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] {
      eventually([&] { return job.allocate_private<char>(64 << 20).empty(); });
    }));
  });
}

INSTANTIATE_TEST_SUITE_P(Rows, CopyPaths, testing::Values(512, 16 << 10));

}  // namespace
}  // namespace landfall::test
