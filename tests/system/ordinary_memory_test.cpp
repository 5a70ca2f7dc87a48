// Lanes take large blocks in ordinary memory where they lie.

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "harness.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t kBlockWords = 64 << 10;

/// One block for each rank, on fresh pages.
class Pages {
 public:
  explicit Pages(const Job& job, std::size_t block_words = kBlockWords, int sharing = MAP_PRIVATE)
      : size_(job.size() * block_words),
        start_(static_cast<std::uint64_t*>(mmap(nullptr, size_ * sizeof *start_,
                                                PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1,
                                                0))) {}
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages() { munmap(start_, size_ * sizeof *start_); }

  Words words() const { return {start_, size_}; }
  /// A page in the middle of that rank's block.
  void* page_of(int rank) const { return start_ + rank * kBlockWords + kBlockWords / 2; }

 private:
  std::size_t size_;
  std::uint64_t* start_;
};

void expect_steps(const Job& job, Words send, Words receive) {
  for (int step = 0; step < 3; ++step) {
    fill_alltoall(job.world(), send, step);
    job.world().alltoall(send, receive);
    EXPECT_TRUE(holds_alltoall(job.world(), receive, step));
  }
}

std::size_t shared_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "RssShmem:") continue;
  std::size_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes << 10;
}

/// With one rank a node, no neighbour needs a copy either.
void expect_no_copy() {
  TestJob job;
  const Pages send(job, 16 * kBlockWords), receive(job, 16 * kBlockWords);
  if (madvise(send.page_of(0), 1, MADV_POPULATE_READ) != 0) GTEST_SKIP() << "it needs Linux 5.14";
  const std::size_t before = shared_bytes();
  expect_steps(job, send.words(), receive.words());
  EXPECT_LT(shared_bytes() - before, send.words().size_bytes() / 8);
}

/// The engine that this rank starts inherits the filter.
void forbid_calls_by_pid() {
  std::array<sock_filter, 5> filter = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_writev, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST(UncopiedMemory, OnAnOrdinaryKernel) { expect_no_copy(); }

TEST(UncopiedMemory, WithoutTheRightToTrace) {
  forbid_calls_by_pid();
  expect_no_copy();
}

TEST(OrdinaryMemory, MembersMayDifferInTheirMemory) {
  TestJob job;
  const Pages send(job), receive(job, kBlockWords, MAP_SHARED);
  auto own_send = job.allocate_private<std::uint64_t>(send.words().size());
  auto own_receive = job.allocate_private<std::uint64_t>(send.words().size());
  expect_steps(job, (job.rank() & 1) != 0 ? own_send.subspan(0) : send.words(),
               (job.rank() & 2) != 0 ? own_receive.subspan(0) : receive.words());
}

TEST(OrdinaryMemory, GapsBetweenBlocksAreNotTouched) {
  TestJob job;
  const Pages send(job), receive(job);
  const Sizes counts(job.size(), kBlockWords / 2 - 3);
  Sizes offsets;
  for (int rank = 0; rank < job.size(); ++rank) {
    offsets.push_back(rank * kBlockWords + 1);
    fill(send.words().subspan(offsets[rank], counts[rank]), {job.rank(), rank});
    for (const Pages* pages : {&send, &receive}) mprotect(pages->page_of(rank), 1, PROT_NONE);
  }
  job.world().alltoallv(send.words(), {counts, offsets}, receive.words(), {counts, offsets});
  for (int rank = 0; rank < job.size(); ++rank) {
    const Words around = receive.words().subspan(offsets[rank] - 1, counts[rank] + 2);
    EXPECT_TRUE(holds(around.subspan(1, counts[rank]), {rank, job.rank()}));
    EXPECT_EQ(around.front() | around.back(), 0U);
  }
}

TEST(OrdinaryMemory, AForkBesideAStepTakesNothingFromTheParent) {
  TestJob job;
  const Pages send(job), receive(job);
  Plan plan = job.world().plan_alltoall(send.words(), receive.words());
  for (int step = 0; step < 10; ++step) {
    fill_alltoall(job.world(), send.words(), step);
    plan.start();
    const pid_t child = fork();
    if (child == 0) _exit(pause());
    plan.wait();
    EXPECT_TRUE(holds_alltoall(job.world(), receive.words(), step));
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
}

/// The handler stands for a pager of the program's own. No lane could wait for it, or call it.
TEST(SlowOrdinaryMemory, APageThatTakesLongerThanADeadLinkOnlySlowsTheStep) {
  TestJob job;
  const Pages send(job), receive(job);
  fill_alltoall(job.world(), send.words(), 0);
  static void* slow_page = nullptr;
  slow_page = (job.rank() == 0 ? send : receive).page_of(1);
  if (job.rank() != 1) mprotect(slow_page, 1, PROT_NONE);
  std::signal(SIGSEGV, [](int) { sleep(7), mprotect(slow_page, 1, PROT_READ | PROT_WRITE); });
  job.world().alltoall(send.words(), receive.words());
  std::signal(SIGSEGV, SIG_DFL);
  EXPECT_TRUE(holds_alltoall(job.world(), receive.words(), 0));
}

/// The page goes once rank 0 has touched it, so it is a lane that waits.
TEST(HeldLane, APageThatIsGoneForLongerThanADeadLinkOnlySlowsTheStep) {
  const int pager = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api api{.api = UFFD_API, .features = 0, .ioctls = 0};
  if (ioctl(pager, UFFDIO_API, &api) != 0) GTEST_SKIP() << "userfaultfd needs root";
  if (std::ifstream("/proc/sys/kernel/yama/ptrace_scope").get() > '0')
    GTEST_SKIP() << "under Yama no lane can wait for such a page";
  TestJob job;
  const int last = job.size() - 1;
  const Pages send(job), receive(job);
  const Team team = copy_of_world(job);
  Plan plan = team.plan_alltoall(send.words(), receive.words());
  fill_alltoall(team, send.words(), 0);
  if (job.rank() != last) plan.start();
  std::this_thread::sleep_for(milliseconds(500));
  const auto page = reinterpret_cast<std::uintptr_t>(receive.page_of(last));
  uffdio_register area{{page, std::uint64_t(getpagesize())}, UFFDIO_REGISTER_MODE_MISSING, 0};
  if (job.rank() == 0) {
    EXPECT_EQ(ioctl(pager, UFFDIO_REGISTER, &area), 0);
    madvise(receive.page_of(last), 1, MADV_DONTNEED);
  }
  job.world().barrier();
  if (job.rank() == last) plan.start();
  sleep(7);
  close(pager);
  plan.wait();
  EXPECT_TRUE(holds_alltoall(team, receive.words(), 0));
}

/// Rank 0 unmaps a page of a started plan, before the last rank lets its blocks move.
void expect_error_of_rank_0(bool unmaps_send, std::string_view words) {
  Job job(bootstrap());
  const int last = job.size() - 1;
  const Pages send(job, 16 * kBlockWords), receive(job, 16 * kBlockWords);
  const Team team = copy_of_world(job);
  Plan plan = team.plan_alltoall(send.words(), receive.words());
  EXPECT_TRUE(fails(Code::rank_aborted, words, [&] {
    if (job.rank() != last) plan.start();
    std::this_thread::sleep_for(milliseconds(500));
    // Beyond what leaves as eager data.
    if (job.rank() == 0) munmap((unmaps_send ? send : receive).page_of(16 * last + 15), 1);
    job.world().barrier();
    if (job.rank() == last) plan.start();
    plan.wait();
  }));
}

TEST(BadOrdinaryMemory, ASendBufferThatVanishesIsItsRanksError) {
  expect_error_of_rank_0(true, "its engine cannot read its memory");
}

TEST(BadOrdinaryMemory, AReceiveBufferThatVanishesIsItsRanksError) {
  expect_error_of_rank_0(false, "its engine cannot write to its memory");
}

}  // namespace
}  // namespace landfall::test
