// One rank lacks memory. Before a call's first step that leaves no trace, and later all get an
// error.

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <new>
#include <numeric>
#include <vector>

#include "forms.hpp"
#include "world.hpp"

namespace {

/// Counts down to the allocation that fails. 0 for none.
thread_local int allocations_left = 0;
/// Unless it is 0, the allocations of all other threads fail.
std::atomic<pid_t> only_thread_with_memory = 0;

[[maybe_unused]] bool allocation_fails() {
  const pid_t only = only_thread_with_memory;
  return (only != 0 && only != gettid()) || (allocations_left > 0 && --allocations_left == 0);
}

}  // namespace

#ifndef __SANITIZE_THREAD__  // Which has its own.
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  void* memory = allocation_fails() ? nullptr : std::malloc(bytes);
  return memory != nullptr ? memory : throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept {
  std::free(memory);
}
#endif

namespace {

constexpr int kShortRank = 1;

int class_of(int code) {
  int error_class = MPI_SUCCESS;
  MPI_Error_class(code, &error_class);
  return error_class;
}

class NoMemory : public testing::Test {
 protected:
  void SetUp() override { MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN); }

  /// Runs `body` with that much address space to spare.
  static void with_room(rlim_t bytes, const std::function<void()>& body) {
    rlim_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    rlimit before{};
    getrlimit(RLIMIT_AS, &before);
    const rlimit low{pages * getpagesize() + bytes, before.rlim_max};
    setrlimit(RLIMIT_AS, &low);
    body();
    setrlimit(RLIMIT_AS, &before);
  }

  /// Members that count their calls differently cross these two, or never meet in the resend.
  int use_numbered_teams(MPI_Comm communicator) const {
    std::array send = {100 + rank_, 200 + rank_};
    std::array receive = {std::vector<int>(2 * size_), std::vector<int>(2 * size_)};
    std::array<MPI_Request, 2> requests{};
    for (const int i : {0, 1}) {
      if (const int code =
              PERSISTENT(Allgather)(&send[i], 1, MPI_INT, receive[i].data(), 1, MPI_INT,
                                    communicator, MPI_INFO_NULL, &requests[i])) {
        return code;
      }
    }
    if (const int code = MPI_Startall(2, requests.data())) return code;
    for (const int i : {0, 1}) {
      if (const int code = MPI_Wait(&requests[i], MPI_STATUS_IGNORE)) return code;
      MPI_Request_free(&requests[i]);
      for (int source = 0; source < size_; ++source)
        EXPECT_EQ(receive[i][source], 100 * (i + 1) + source);
    }
    return MPI_Allgather(send.data(), 1, MPI_INT, receive[0].data(), 2, MPI_INT, communicator);
  }

  void repeat_alltoall(int count, bool in_place) {
    const std::vector<int> send(count * size_, rank_);
    std::vector<int> receive = send;
    const auto call = [&] {
      return MPI_Alltoall(in_place ? MPI_IN_PLACE : send.data(), count, MPI_INT, receive.data(),
                          count, MPI_INT, MPI_COMM_WORLD);
    };
    if (rank_ == kShortRank)
      with_room(1 << 20, [&] { EXPECT_EQ(class_of(call()), MPI_ERR_NO_MEM); });
    ASSERT_EQ(call(), MPI_SUCCESS);
    for (int source = 0; source < size_; ++source) EXPECT_EQ(receive[source * count], source);
    EXPECT_EQ(use_numbered_teams(MPI_COMM_WORLD), MPI_SUCCESS);
  }

  int rank_ = rank_in(MPI_COMM_WORLD);
  int size_ = size_of(MPI_COMM_WORLD);
};

TEST_F(NoMemory, CallsAreResentWhereNoThreadCanStart) {
  constexpr int kCalls = 40;
  std::vector<int> receive(kCalls * 2 * size_, -1);
  std::array<MPI_Request, kCalls> requests{};
  pthread_attr_t usual{};
  pthread_attr_t impossible{};
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&impossible), 0);
  for (int i = 0; i < kCalls; ++i) {
    MPI_Iallgather(&rank_, 1, MPI_INT, &receive[i * 2 * size_], 2, MPI_INT, MPI_COMM_WORLD,
                   &requests[i]);
  }
  usleep(300'000);  // The library attends to them meanwhile.
  EXPECT_EQ(MPI_Waitall(kCalls, requests.data(), MPI_STATUSES_IGNORE), MPI_SUCCESS);
  pthread_setattr_default_np(&usual);
  for (int i = 0; i < kCalls * size_; ++i) ASSERT_EQ(receive[2 * i], i % size_);
}

TEST_F(NoMemory, ACallInRoundsIsRepeated) { repeat_alltoall(2 << 20, true); }

TEST_F(NoMemory, ACallThatIsCopiedForNeighboursIsRepeated) { repeat_alltoall(4 << 20, false); }

TEST_F(NoMemory, BlocksThatComeBeforeTheCallWaitForRoom) {
  constexpr int kCount = 1 << 18;
  const std::vector<int> send(kCount * size_, rank_);
  std::vector<int> receive = send;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank_ == kShortRank) {
    std::vector<void*> hoard;
    hoard.reserve(1 << 14);
    // The heap's free parts go first, while the library's thread can still get more.
    for (void* end = sbrk(0); end == sbrk(0) && hoard.size() < hoard.capacity();)
      hoard.push_back(std::malloc(16 << 10));
    with_room(384 << 10, [&] { usleep(300'000); });
    for (void* memory : hoard) std::free(memory);
  } else {
    usleep(100'000);
  }
  ASSERT_EQ(
      MPI_Alltoall(send.data(), kCount, MPI_INT, receive.data(), kCount, MPI_INT, MPI_COMM_WORLD),
      MPI_SUCCESS);
  for (int source = 0; source < size_; ++source) EXPECT_EQ(receive[source * kCount], source);
}

/// It needs a launch of its own, in which nothing is mapped yet.
using FirstRounds = NoMemory;

TEST_F(FirstRounds, AreRepeatedWithMoreAndMoreRoom) {
  constexpr int kCount = 1 << 20;
  std::vector<int> field(kCount * size_, rank_);
  int code = MPI_ERR_NO_MEM;
  const auto call = [&] {
    code = MPI_Alltoall(MPI_IN_PLACE, 0, MPI_INT, field.data(), kCount, MPI_INT, MPI_COMM_WORLD);
  };
  if (rank_ != kShortRank) call();
  for (rlim_t mib = 1; rank_ == kShortRank && class_of(code) == MPI_ERR_NO_MEM && mib <= 32; ++mib)
    with_room(mib << 20, call);
  ASSERT_EQ(code, MPI_SUCCESS);
  for (int source = 0; source < size_; ++source) EXPECT_EQ(field[source * kCount], source);
}

using LibrarysThread = NoMemory;

TEST_F(LibrarysThread, EndsTheJobIfItHasNoMemory) {
  std::vector<int> receive(size_);
  if (rank_ == kShortRank) only_thread_with_memory = gettid();
  MPI_Barrier(MPI_COMM_WORLD);
  // That thread has to keep the others' blocks, since its rank stays away until they have failed.
  if (rank_ == kShortRank) MPI_Barrier(MPI_COMM_WORLD);
  const int code = MPI_Allgather(&rank_, 1, MPI_INT, receive.data(), 1, MPI_INT, MPI_COMM_WORLD);
  if (rank_ != kShortRank) MPI_Barrier(MPI_COMM_WORLD);
  only_thread_with_memory = 0;
  EXPECT_EQ(class_of(code), MPI_ERR_OTHER);
}

/// Each of these ends the Landfall job, so each needs a launch of its own.
class EachAllocation : public NoMemory {
 protected:
  /// Fails a rank's first allocation, then its second, and so on, until one ends the job.
  void fail_in_turn(Form form) {
    int refusals = 0;
    for (int nth = 1;; ++nth) {
      MPI_Comm copy = MPI_COMM_NULL;
      MPI_Comm_dup(MPI_COMM_WORLD, &copy);
      const bool failed =
          gather(form, copy, rank_ == kShortRank ? nth : 0, refusals) != MPI_SUCCESS ||
          use_numbered_teams(copy) != MPI_SUCCESS;
      if (failed) {
        EXPECT_NE(MPI_Allgather(nullptr, 0, MPI_INT, nullptr, 0, MPI_INT, copy), MPI_SUCCESS)
            << "allocation " << nth << " has left the job running";
      }
      if (HasFailure()) break;
      int failures = failed ? 1 : 0;
      MPI_Allreduce(MPI_IN_PLACE, &failures, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
      if (failures == 0) continue;
      EXPECT_EQ(failures, size_) << "allocation " << nth;
      EXPECT_GE(refusals, rank_ == kShortRank ? 10 : 0);
      return;
    }
    MPI_Abort(MPI_COMM_WORLD, 1);
  }

 private:
  /// Repeats whichever part is refused for lack of memory.
  int gather(Form form, MPI_Comm communicator, int nth, int& refusals) {
    std::vector<int> ranks(2 * size_, -1);
    MPI_Request request = MPI_REQUEST_NULL;
    const auto repeated = [&](auto call, auto... arguments) {
      int code = call(arguments...);
      if (class_of(code) != MPI_ERR_NO_MEM) return code;
      ++refusals;
      return call(arguments...);
    };
    const auto begin = [&](auto call, auto... tail) {
      return repeated(call, &rank_, 1, MPI_INT, ranks.data(), 2, MPI_INT, communicator, tail...);
    };
    allocations_left = nth;
    int code = form == Form::blocking       ? begin(MPI_Allgather)
               : form == Form::non_blocking ? begin(MPI_Iallgather, &request)
                                            : begin(PERSISTENT(Allgather), MPI_INFO_NULL, &request);
    if (code == MPI_SUCCESS && form == Form::persistent) code = repeated(MPI_Start, &request);
    if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    allocations_left = 0;
    if (request != MPI_REQUEST_NULL && code == MPI_SUCCESS) MPI_Request_free(&request);
    for (int source = 0; source < size_ && code == MPI_SUCCESS; ++source)
      EXPECT_EQ(ranks[2 * source], source);
    return code;
  }
};

TEST_F(EachAllocation, OfABlockingCall) { fail_in_turn(Form::blocking); }
TEST_F(EachAllocation, OfANonBlockingCall) { fail_in_turn(Form::non_blocking); }
TEST_F(EachAllocation, OfAPersistentCall) { fail_in_turn(Form::persistent); }

}  // namespace
