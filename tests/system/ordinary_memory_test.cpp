// Lanes and neighbours take large blocks in ordinary memory where they lie.

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "harness.hpp"
#include "limits.hpp"
#include "rights.hpp"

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

TEST(UncopiedMemory, OnAnOrdinaryKernel) { expect_no_copy(); }

TEST(UncopiedMemory, WithoutTheRightToTrace) {
  forbid_calls_by_pid();
  expect_no_copy();
}

/// For jobs with two ranks a node. Neighbours must ask every owner for copies, and lanes each
/// node's second.
std::unique_ptr<TestJob> join_without_rights() {
  forbid_calls_by_pid();
  std::optional<Undumpable> undumpable;
  if (std::stoi(std::getenv("LANDFALL_RANK")) % 2 == 1) undumpable.emplace();
  return std::make_unique<TestJob>();
}

/// The pages of this rank's heap and private memory.
std::size_t library_bytes() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    struct stat file {};
    if (std::filesystem::read_symlink(entry).string().starts_with("/memfd:landfall-heap") &&
        stat(entry.path().c_str(), &file) == 0)
      return file.st_blocks * 512;
  }
  throw std::logic_error("the rank has no memory");
}

/// Any whole side of these calls is beyond the bound, as are the blocks for the other node.
void expect_little_memory(const Job& job) {
  constexpr std::size_t kWords = (1 << 20) + 1024;
  const Team& world = job.world();
  const Pages send_pages(job, kWords), receive_pages(job, kWords);
  const Words send = send_pages.words(), receive = receive_pages.words();
  const auto block = [](Words all, int rank) { return all.subspan(rank * kWords, kWords); };
  std::uint64_t call = 0;
  const auto word = [&](int rank, std::size_t index) { return (call << 8 | rank) << 32 | index; };
  const std::size_t before = library_bytes();
  // `origin` gives the rank and the index from which each word of `result` must have come.
  const auto expect = [&](const char* name, const auto& run, Words result, const auto& origin) {
    ++call;
    std::iota(send.begin(), send.end(), word(job.rank(), 0));
    run();
    std::size_t wrong = 0;
    for (std::size_t i = 0; i < result.size(); ++i)
      wrong += result[i] != std::apply(word, origin(i)) ? 1 : 0;
    EXPECT_EQ(wrong, 0U) << name;
    EXPECT_LT(library_bytes() - before, 16U << 20) << name;
  };
  const std::size_t own = job.rank() * kWords;
  const auto from_each = [](std::size_t start) {
    return [=](std::size_t i) { return std::pair(i / kWords, start + i % kWords); };
  };
  const auto from_root = [](std::size_t start) {
    return [=](std::size_t i) { return std::pair(1, start + i); };
  };
  const auto alltoall = [&] { world.alltoall(send, receive); };
  expect("alltoall", alltoall, receive, from_each(own));
  const auto allgather = [&] { world.allgather(block(send, job.rank()), send); };
  expect("allgather", allgather, send, [](std::size_t i) { return std::pair(i / kWords, i); });
  const auto broadcast = [&] { world.broadcast(send, 1); };
  expect("broadcast", broadcast, send, from_root(0));
  const auto scatter = [&] { world.scatter(send, block(receive, 0), 1); };
  expect("scatter", scatter, block(receive, 0), from_root(own));
  const auto gather = [&] { world.gather(block(send, 0), receive, 1); };
  expect("gather", gather, job.rank() == 1 ? receive : Words(), from_each(0));
  // The count is odd, so that the last of the call's parts is shorter.
  const auto allreduce = [&] { world.allreduce(send.subspan(1), Reduction::max); };
  expect("allreduce", allreduce, send,
         [&](std::size_t i) { return std::pair(i == 0 ? job.rank() : job.size() - 1, i); });
  const auto reduce_even_words = [&] {
    const Sizes extents = {send.size() / 2};
    const std::vector<std::int64_t> strides = {16};
    world.allreduce(std::as_writable_bytes(send), {.extents = extents, .byte_strides = strides},
                    Scalar::u64, Reduction::max);
  };
  expect("allreduce with strides", reduce_even_words, send,
         [&](std::size_t i) { return std::pair(i % 2 == 0 ? job.size() - 1 : job.rank(), i); });

  // Each block is every fourth row, on both sides. The kernel copies only the long ones.
  for (const std::int64_t row : {25, 1025}) {
    const Sizes extents = {4, kWords / row, std::uint64_t(row)};
    const std::vector<std::int64_t> strides = {8 * row, 8 * row * 4, 8};
    Exchange rows = make_exchange(Pattern::alltoall, send, receive);
    rows.send_layout = rows.receive_layout = {.extents = extents, .byte_strides = strides};
    const auto transpose = [&] { world.run(rows); };
    expect("strides", transpose, receive, [&](std::size_t i) {
      return std::pair(i / row % 4, i + (job.rank() - i / row % 4) * row);
    });
  }
}

TEST(LittleMemory, OnAnOrdinaryKernel) { expect_little_memory(TestJob()); }

/// Each rank sends an inner layer of a field to the outer layer of the next.
TEST(LittleMemory, ForAHaloOfBoxesInOneArray) {
  TestJob job;
  constexpr std::uint64_t kSide = 1600;
  const Sizes extents = {kSide, 2, kSide};
  Sizes field(kSide * 2 * kSide, job.rank());
  const auto box = [&](int member, const Sizes& entries) {
    Sizes all(3 * job.size());
    std::ranges::copy(entries, all.begin() + 3 * member);
    return all;
  };
  const Sizes face = {kSide - 2, 1, kSide - 2};
  const std::size_t before = library_bytes();
  // A second block, of one element, gives the two sides no common period.
  Sizes sent = box(job.next(), face), received = box(job.previous(), face);
  Sizes into = box(job.previous(), {1, 1, 1});
  std::fill_n(sent.begin() + 3 * job.rank(), 3, 1);
  std::fill_n(received.begin() + 3 * job.rank(), 3, 1);
  into[3 * job.rank() + 1] = 1;
  job.world().alltoallv(field, {sent, box(job.next(), {1, 0, 1}), extents}, field,
                        {received, into, extents});
  EXPECT_EQ(std::ranges::count(field, job.previous()), face[0] * face[2]);
  EXPECT_LT(library_bytes() - before, 16U << 20);
}

TEST(LittleMemory, WithoutAnyRights) { expect_little_memory(*join_without_rights()); }

TEST(FatalFilter, KillsNobody) {
  forbid_calls_by_pid(SECCOMP_RET_KILL_PROCESS);
  expect_little_memory(TestJob());
}

TEST(OrdinaryMemory, MembersMayDifferInTheirMemory) {
  TestJob job;
  const Pages send(job), receive(job, kBlockWords, MAP_SHARED);
  auto own_send = job.allocate_private<std::uint64_t>(send.words().size());
  auto own_receive = job.allocate_private<std::uint64_t>(send.words().size());
  expect_steps(job, (job.rank() & 1) != 0 ? own_send.subspan(0) : send.words(),
               (job.rank() & 2) != 0 ? own_receive.subspan(0) : receive.words());
}

void expect_two_mappings_in_place(const Job& job) {
  for (const std::size_t block : {std::size_t{8}, kBlockWords}) {
    const std::size_t words = job.size() * block;
    const Pages first(job, 2 * block, MAP_SHARED);
    const std::size_t bytes = first.words().size_bytes();
    auto* second =
        static_cast<std::uint64_t*>(mremap(first.words().data(), 0, bytes, MREMAP_MAYMOVE));
    ASSERT_NE(second, MAP_FAILED);
    for (const std::size_t shift : {std::size_t{0}, block})
      expect_steps(job, first.words().first(words), {second + shift, words});
    munmap(second, bytes);
  }
}

TEST(OrdinaryMemory, TwoMappingsOfOneFileAreInPlace) { expect_two_mappings_in_place(TestJob()); }

TEST(OrdinaryMemory, APlanRefusesBuffersThatHaveBecomeTwoMappings) {
  TestJob job;
  const Pages send(job, kBlockWords, MAP_SHARED), receive(job);
  Plan plan = job.world().plan_alltoall(send.words(), receive.words());
  ASSERT_NE(mremap(send.words().data(), 0, send.words().size_bytes(), MREMAP_MAYMOVE | MREMAP_FIXED,
                   receive.words().data()),
            MAP_FAILED);
  EXPECT_TRUE(fails(Code::invalid_argument, "have become two mappings", [&] { plan.start(); }));
}

TEST(OrdinaryMemory, ARepeatedCallSeesThatItsBuffersHaveBecomeTwoMappings) {
  TestJob job;
  for (const std::size_t block : {std::size_t{512}, kBlockWords}) {
    const Pages send(job, block, MAP_SHARED), receive(job, block);
    expect_steps(job, send.words(), receive.words());
    ASSERT_NE(mremap(send.words().data(), 0, send.words().size_bytes(),
                     MREMAP_MAYMOVE | MREMAP_FIXED, receive.words().data()),
              MAP_FAILED);
    expect_steps(job, send.words(), receive.words());
  }
}

TEST(OrdinaryMemory, ARepeatedCallSeesThatItsBufferWasFreed) {
  TestJob job;
  const Pages send(job, 512);
  Words receive;
  {
    auto own = job.allocate_private<std::uint64_t>(send.words().size());
    receive = own.subspan(0);
    expect_steps(job, send.words(), receive);
  }
  EXPECT_TRUE(fails(Code::invalid_argument, "was freed",
                    [&] { job.world().alltoall(send.words(), receive); }));
}

TEST(OrdinaryMemory, ARepeatedCallSeesOtherCountsInTheSameArray) {
  TestJob job;
  const Pages send(job, 512), receive(job, 512);
  Sizes counts(job.size());
  for (int step = 0; step < 12; ++step) {
    const std::size_t words = job.size() * (counts[0] = 512 >> step / 2 % 3);
    std::ranges::fill(counts, counts[0]);
    fill_alltoall(job.world(), send.words().first(words), step);
    job.world().alltoallv(send.words(), {counts}, receive.words(), {counts});
    EXPECT_TRUE(holds_alltoall(job.world(), receive.words().first(words), step));
  }
}

/// A rank that could not ask about second mappings would copy `send`, and find no memory for that.
void expect_steps_without_descriptors(const Job& job) {
  const Pages first(job), second(job);
  expect_steps(job, first.words(), second.words());
  const auto limit = lower_limit(RLIMIT_NOFILE, 3);
  for (const int sharing : {MAP_PRIVATE, MAP_SHARED}) {
    const Pages send(job, 4 * kBlockWords, sharing), receive(job, 4 * kBlockWords, sharing);
    expect_steps(job, send.words(), receive.words());
  }
}

TEST(AskingLinux, NeedsNoFreeDescriptor) { expect_steps_without_descriptors(TestJob()); }

/// Only the blocks' pages are looked at, and the last of them is a second mapping.
void expect_second_mapping_among_scattered_blocks(const Job& job) {
  const std::size_t page = getpagesize() / sizeof(std::uint64_t);
  for (const std::size_t gap : {2, 255, 256, 700}) {
    const Pages shared(job, page, MAP_SHARED), send(job, gap * page), receive(job, gap * page);
    Sizes counts(job.size(), page), offsets;
    for (int rank = 0; rank < job.size(); ++rank) offsets.push_back(rank * gap * page);
    const auto block = [&](const Pages& pages, int rank) {
      return pages.words().subspan(offsets[rank], page);
    };
    std::ranges::fill(receive.words(), 0);
    Plan plan = job.world().plan_alltoallv(send.words(), {counts, offsets}, receive.words(),
                                           {counts, offsets});
    for (int rank = 0; rank < job.size(); ++rank) fill(block(send, rank), {job.rank(), rank});
    plan.start();
    plan.wait();
    for (const Pages* pages : {&send, &receive}) {
      const Words last = block(*pages, job.size() - 1);
      ASSERT_NE(mremap(shared.words().data(), 0, last.size_bytes(), MREMAP_MAYMOVE | MREMAP_FIXED,
                       last.data()),
                MAP_FAILED);
      last[0] = 1;
    }
    EXPECT_TRUE(fails(Code::invalid_argument, "have become two mappings", [&] { plan.start(); }));
  }
}

TEST(AskingLinux, WorksWithoutQueriesOfTheMaps) {
  TestJob job;
  forbid_calls(SYS_ioctl, SYS_ioctl, SECCOMP_RET_ERRNO | ENOTTY);  // As before Linux 6.11.
  expect_steps_without_descriptors(job);
  expect_two_mappings_in_place(job);
  expect_second_mapping_among_scattered_blocks(job);
}

TEST(OrdinaryMemory, TwoMappingsMayLieBetweenPrivatePages) {
  TestJob job;
  const Pages send(job, kBlockWords, MAP_SHARED), receive(job);
  ASSERT_NE(mremap(send.words().data(), 0, send.words().subspan(kBlockWords).size_bytes(),
                   MREMAP_MAYMOVE | MREMAP_FIXED, receive.page_of(0)),
            MAP_FAILED);
  expect_steps(job, send.words(), receive.words());
}

TEST(OrdinaryMemory, TwoMappingsMayBeOfPrivateMemory) {
  TestJob job;
  auto own = job.allocate_private<std::uint64_t>((job.size() + 1) * kBlockWords);
  const std::size_t skipped = -reinterpret_cast<std::uintptr_t>(own.data()) % getpagesize();
  const Words first = own.subspan(skipped / sizeof own[0], job.size() * kBlockWords);
  void* start = mremap(first.data(), 0, first.size_bytes(), MREMAP_MAYMOVE);
  ASSERT_NE(start, MAP_FAILED);
  const Words second(static_cast<std::uint64_t*>(start), first.size());
  expect_steps(job, first, second);
  expect_steps(job, second, first);
  munmap(start, second.size_bytes());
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

bool is_under_yama() { return std::ifstream("/proc/sys/kernel/yama/ptrace_scope").get() > '0'; }

/// Each test() is a pass, which touches 4 MiB of them.
void start_and_touch_pages(Plan& plan) {
  plan.start();
  for (int pass = 0; pass < 100; ++pass) EXPECT_FALSE(plan.test());
}

/// The page goes once rank 0 has touched it, so it is a lane that waits.
TEST(HeldLane, APageThatIsGoneForLongerThanADeadLinkOnlySlowsTheStep) {
  const int pager = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api api{.api = UFFD_API, .features = 0, .ioctls = 0};
  if (ioctl(pager, UFFDIO_API, &api) != 0) GTEST_SKIP() << "userfaultfd needs root";
  if (is_under_yama()) GTEST_SKIP() << "under Yama no lane can wait for such a page";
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

TEST(HeldNeighbour, APageThatIsGoneForLongerThanALeaseOnlySlowsTheStep) {
  const int pager = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api api{.api = UFFD_API, .features = 0, .ioctls = 0};
  if (ioctl(pager, UFFDIO_API, &api) != 0) GTEST_SKIP() << "userfaultfd needs root";
  if (is_under_yama()) GTEST_SKIP() << "under Yama neighbours get a copy";
  TestJob job;
  const Pages send(job), receive(job);
  Plan plan = copy_of_world(job).plan_alltoall(send.words(), receive.words());
  fill_alltoall(job.world(), send.words(), 0);
  if (job.rank() != 1) start_and_touch_pages(plan);
  auto* page = static_cast<std::byte*>(send.page_of(1));
  const std::vector<std::byte> contents(page, page + getpagesize());
  uffdio_register area{{std::uintptr_t(page), contents.size()}, UFFDIO_REGISTER_MODE_MISSING, 0};
  if (job.rank() == 0) {
    EXPECT_EQ(ioctl(pager, UFFDIO_REGISTER, &area), 0);
    madvise(page, 1, MADV_DONTNEED);
  }
  job.world().barrier();
  if (job.rank() == 1) plan.start();
  if (uffd_msg fault{}; job.rank() == 0 && read(pager, &fault, sizeof fault) > 0) {
    sleep(5);
    uffdio_copy copy{area.range.start, std::uintptr_t(contents.data()), contents.size(), 0, 0};
    EXPECT_EQ(ioctl(pager, UFFDIO_COPY, &copy), 0);
  }
  plan.wait();
  close(pager);
  EXPECT_TRUE(holds_alltoall(job.world(), receive.words(), 0));
}

/// Rank 0 withholds the page until rank 1 has its error.
TEST(HeldNeighbour, GetsItsErrorWithoutThePageAndNothingLandsLater) {
  const int pager = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_THREAD_ID, .ioctls = 0};
  if (ioctl(pager, UFFDIO_API, &api) != 0) GTEST_SKIP() << "userfaultfd needs root";
  if (is_under_yama()) GTEST_SKIP() << "under Yama neighbours get a copy";
  Job job(bootstrap());
  const Pages send(job), receive(job);
  Plan plan = copy_of_world(job).plan_alltoall(send.words(), receive.words());
  if (job.rank() != 1) start_and_touch_pages(plan);
  uffdio_register area{{std::uintptr_t(send.page_of(1)), std::uint64_t(getpagesize())},
                       UFFDIO_REGISTER_MODE_MISSING,
                       0};
  if (job.rank() == 0) {
    EXPECT_EQ(ioctl(pager, UFFDIO_REGISTER, &area), 0);
    madvise(send.page_of(1), 1, MADV_DONTNEED);
  }
  bootstrap()->allgather("");
  if (job.rank() == 1) plan.start();
  uffd_msg fault{};
  if (job.rank() == 0 && read(pager, &fault, sizeof fault) > 0) job.abort("a page is withheld");
  EXPECT_TRUE(fails(Code::rank_aborted, "a page is withheld", [&] { plan.wait(); }));
  std::ranges::fill(receive.words(), 7);
  const std::string reader =
      bootstrap()->allgather(std::to_string(fault.arg.pagefault.feat.ptid))[0];
  close(pager);
  EXPECT_TRUE(eventually([&] { return !std::filesystem::exists("/proc/self/task/" + reader); }));
  EXPECT_EQ(std::ranges::count(receive.words(), 7U), std::ssize(receive.words()));
}

/// The kernel's copies reach neither a signal handler nor a pager for user mode.
TEST(OrdinaryMemory, APageThatGoesDuringAStepIsFetchedByItsOwner) {
  TestJob job;
  const int last = job.size() - 1;
  const Pages send(job), receive(job);
  Plan plan = copy_of_world(job).plan_alltoall(send.words(), receive.words());
  fill_alltoall(job.world(), send.words(), 0);
  if (job.rank() != last) start_and_touch_pages(plan);
  static std::atomic<void*> page = nullptr;
  page = receive.page_of(last);
  std::signal(SIGSEGV, [](int) { mprotect(page, 1, PROT_READ | PROT_WRITE); });
  if (job.rank() == 0) mprotect(page, 1, PROT_READ);
  job.world().barrier();
  if (job.rank() == last) plan.start();
  plan.wait();
  std::signal(SIGSEGV, SIG_DFL);
  EXPECT_TRUE(holds_alltoall(job.world(), receive.words(), 0));
}

TEST(HeldOwner, APageThatTakesLongerThanALeaseOnlySlowsTheStep) {
  const auto job = join_without_rights();
  const Pages send(*job, 16 * kBlockWords), receive(*job, 16 * kBlockWords);
  Plan plan = copy_of_world(*job).plan_alltoall(send.words(), receive.words());
  fill_alltoall(job->world(), send.words(), 0);
  if (job->rank() != 3) start_and_touch_pages(plan);
  static void* slow_page = nullptr;
  static std::atomic<pid_t> held_thread = 0;
  slow_page = receive.page_of(16 * 3);
  if (job->rank() == 1) mprotect(slow_page, 1, PROT_NONE);
  std::signal(SIGSEGV, [](int) {
    held_thread = gettid();
    sleep(5), mprotect(slow_page, 1, PROT_READ | PROT_WRITE);
  });
  job->world().barrier();
  if (job->rank() == 3) plan.start();
  plan.wait();
  std::signal(SIGSEGV, SIG_DFL);
  EXPECT_EQ(held_thread != 0 && held_thread != gettid(), job->rank() == 1);
  EXPECT_TRUE(holds_alltoall(job->world(), receive.words(), 0));
}

/// The one lane of node 0 counts the votes of the even ranks, and waits while rank 0 copies its
/// rows.
TEST(HeldTeller, IsNoDeadlock) {
  TestJob job;
  const Team team = job.world().subset(std::array{job.rank() % 2, job.rank() % 2 + 2});
  constexpr std::uint64_t kRows = 1 << 17;
  const Pages send(job, 32 * kRows), receive(job, 16 * kRows);
  const Sizes extents = {kRows, 64};
  const std::vector<std::int64_t> strides = {1024, 8};
  Plan plan = team.plan(make_exchange(Pattern::alltoall, send.words(), receive.words(), 0,
                                      {{}, {}, extents, strides}));
  static void* slow_page = nullptr;
  slow_page = &send.words()[send.words().size() / 2];
  if (job.rank() == 0) mprotect(slow_page, 1, PROT_NONE);
  std::signal(SIGSEGV, [](int) { sleep(20), mprotect(slow_page, 1, PROT_READ); });
  job.world().barrier();
  if (job.rank() == 2) std::this_thread::sleep_for(milliseconds(500));
  if (job.rank() % 2 == 0) plan.start(), plan.wait();
  EXPECT_NO_THROW(job.world().barrier());
  std::signal(SIGSEGV, SIG_DFL);
}

/// Rank 0 unmaps a page of a started plan, before the last rank lets its blocks move.
void expect_error_of_rank_0(bool unmaps_send, std::string_view words) {
  Job job(bootstrap());
  const int last = job.size() - 1;
  const Pages send(job, 16 * kBlockWords), receive(job, 16 * kBlockWords);
  const Team team = copy_of_world(job);
  Plan plan = team.plan_alltoall(send.words(), receive.words());
  EXPECT_TRUE(fails(Code::rank_aborted, words, [&] {
    if (job.rank() != last) start_and_touch_pages(plan);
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

TEST(BadNeighbour, ASendBufferThatVanishesIsItsRanksError) {
  if (is_under_yama()) GTEST_SKIP() << "under Yama it is the owner's SIGSEGV";
  expect_error_of_rank_0(true, "rank 1 cannot read its memory");
}

TEST(BadNeighbour, ABadPageOfTheReaderIsTheReadersOwnSignal) {
  TestJob job;
  const Pages send(job), receive(job);
  static void* bad_page = nullptr;
  bad_page = receive.page_of(job.next());
  mprotect(bad_page, 1, PROT_NONE);
  std::signal(SIGSEGV, [](int) { mprotect(bad_page, 1, PROT_READ | PROT_WRITE); });
  expect_steps(job, send.words(), receive.words());
  std::signal(SIGSEGV, SIG_DFL);
}

}  // namespace
}  // namespace landfall::test
