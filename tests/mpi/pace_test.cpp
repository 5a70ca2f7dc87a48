// Watches the probes with which a waiting rank keeps MPI moving.

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <functional>
#include <utility>
#include <vector>

#include "forms.hpp"
#include "world.hpp"

namespace {

thread_local std::function<void()> on_probe;

long times_slept() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

// The other ranks stay away until rank 0 has probed often enough to tell.
void expect_no_sleep_between_probes(const std::function<void()>& after_posting) {
  constexpr int kEnough = 20;
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  MPI_Request pending = MPI_REQUEST_NULL;
  MPI_Irecv(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &pending);
  after_posting();
  int probes = 0;
  int in_a_row = 0;
  long slept = 0;
  if (rank == 0) {
    on_probe = [&] {
      if (in_a_row == kEnough || probes == 50 * kEnough) return;
      const long before = std::exchange(slept, times_slept());
      in_a_row = slept == before ? in_a_row + 1 : 0;
      if (++probes < 50 * kEnough && in_a_row < kEnough) return;
      for (int peer = 0; peer < size; ++peer)
        MPI_Send(nullptr, 0, MPI_INT, peer, 0, MPI_COMM_WORLD);
    };
  } else {
    MPI_Wait(&pending, MPI_STATUS_IGNORE);
  }
  std::vector<int> all(size);
  MPI_Allgather(&rank, 1, MPI_INT, all.data(), 1, MPI_INT, MPI_COMM_WORLD);
  on_probe = nullptr;
  MPI_Wait(&pending, MPI_STATUS_IGNORE);
  EXPECT_EQ(all.back(), size - 1);
  EXPECT_EQ(in_a_row, rank == 0 ? kEnough : 0);
}

TEST(Progress, ARankWithAPendingRequestDoesNotSleepBetweenProbes) {
  expect_no_sleep_between_probes([] {});
}

TEST(Progress, AWaitForAnInactiveRequestLeavesThePendingOneCounted) {
  expect_no_sleep_between_probes([] {
    MPI_Request inactive = MPI_REQUEST_NULL;
    MPI_Recv_init(nullptr, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, &inactive);
    MPI_Wait(&inactive, MPI_STATUS_IGNORE);
    MPI_Request_free(&inactive);
  });
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
[[gnu::visibility("default")]] int PMPI_Iprobe(int source, int tag, MPI_Comm communicator,
                                               int* found, MPI_Status* status) {
  static const auto kOwn = reinterpret_cast<decltype(&PMPI_Iprobe)>(mpis_own("PMPI_Iprobe"));
  if (on_probe) on_probe();
  return kOwn(source, tag, communicator, found, status);
}
