// A neighbour may be paused between its look at the halt and its read.

#include <dlfcn.h>
#include <sys/uio.h>

#include <thread>

#include "harness.hpp"

namespace {

std::atomic<bool> holds_reads = false;
std::atomic<bool> has_held_read = false;
std::atomic<ssize_t> late_result = 0;

/// Finds the next one at once, since dlsym takes a lock.
const auto kNextRead =
    reinterpret_cast<decltype(&process_vm_readv)>(dlsym(RTLD_NEXT, "process_vm_readv"));

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
[[gnu::visibility("default")]] ssize_t process_vm_readv(pid_t pid, const iovec* ours,
                                                        unsigned long our_count,
                                                        const iovec* theirs,
                                                        unsigned long their_count,
                                                        unsigned long flags) noexcept {
  const bool is_held = holds_reads && !has_held_read.exchange(true);
  while (is_held && holds_reads) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  const ssize_t result = kNextRead(pid, ours, our_count, theirs, their_count, flags);
  if (is_held) late_result = result;
  return result;
}

namespace landfall::test {
namespace {

TEST(HeldNeighbour, ReadsNothingOnceTheOwnerHasItsError) {
  Job job(bootstrap());
  std::vector<std::uint64_t> send(job.size() * (std::size_t{64} << 10)), receive(send.size());
  holds_reads = job.rank() == 1;
  std::atomic<bool> has_returned = false;
  std::jthread aborter([&] {
    EXPECT_TRUE(eventually([&] { return !holds_reads || has_held_read || has_returned; }));
    const std::string reason = bootstrap()->allgather(has_held_read ? "a read is held" : "")[1];
    if (job.rank() == 0 && !reason.empty()) job.abort(reason);
  });
  bool has_failed = false;
  try {
    job.world().alltoall(send, receive);
  } catch (const Error&) {
    has_failed = true;
  }
  has_returned = true;
  aborter.join();
  bootstrap()->allgather("");
  holds_reads = false;
  if (!has_failed) GTEST_SKIP() << "neighbours get a copy on this machine";
  if (job.rank() != 1) return;
  ASSERT_TRUE(eventually([] { return late_result != 0; }));
  EXPECT_EQ(late_result, -1);
}

}  // namespace
}  // namespace landfall::test
