// Rank 0 waits in Landfall for rank 1, which waits for a send that only rank 0's MPI can move.
// The argument is the interface through which the ranks join: c or cpp. With a second one, MPI has
// MPI_THREAD_SERIALIZED, and the main thread sleeps while another does the work.

#include <landfall/mpi.h>

#include <algorithm>
#include <future>
#include <iostream>
#include <landfall/mpi.hpp>
#include <string_view>
#include <vector>

#include "world.hpp"

namespace {

template <class Barrier>
void send_across(Barrier barrier) {
  constexpr int kCount = 1 << 20;
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> halo(kCount, rank);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Isend(halo.data(), kCount, MPI_INT, rank == 0 ? 1 : MPI_PROC_NULL, 0, MPI_COMM_WORLD,
            &request);
  if (rank == 1) {
    MPI_Recv(halo.data(), kCount, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    std::cout << kCount - std::ranges::count(halo, 0) << " wrong\n";
  }
  barrier();
  MPI_Wait(&request, MPI_STATUS_IGNORE);

  // On one machine MPICH's receiver fetches a message itself, but a reduction needs every rank.
  MPI_Iallreduce(MPI_IN_PLACE, halo.data(), 1 << 12, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &request);
  if (rank != 0) MPI_Wait(&request, MPI_STATUS_IGNORE);
  barrier();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int join_and_send(std::string_view interface) {
  if (interface == "c") {
    lf_job* job = nullptr;
    if (lf_join_mpi(MPI_COMM_WORLD, &job) != LF_OK) return 1;
    send_across([&] { lf_barrier(lf_world(job)); });
    if (lf_leave(job) != LF_OK) return 1;
  } else {
    landfall::Job job(landfall::join(MPI_COMM_WORLD));
    send_across([&] { job.world().barrier(); });
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  const bool takes_turns = argc > 2;
  int level = 0;
  MPI_Init_thread(&argc, &argv, takes_turns ? MPI_THREAD_SERIALIZED : MPI_THREAD_SINGLE, &level);
  const auto thread = takes_turns ? std::launch::async : std::launch::deferred;
  if (std::async(thread, join_and_send, argv[1]).get() != 0) return 1;
  return MPI_Finalize();
}
