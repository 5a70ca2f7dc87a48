// Rank 0 is a job of its own, and waits for a thread that is in MPI_Comm_accept. Rank 1 connects
// only after a deadlock would have been found.

#include <iostream>
#include <landfall/mpi.hpp>
#include <thread>

#include "world.hpp"

namespace {

void serve(const char* port) {
  landfall::Job job(landfall::join(MPI_COMM_SELF));
  auto flag = job.allocate<std::uint64_t>(1);
  const std::jthread listener([&] {
    MPI_Comm client = MPI_COMM_NULL;
    MPI_Comm_accept(port, MPI_INFO_NULL, 0, MPI_COMM_SELF, &client);
    MPI_Comm_disconnect(&client);
    job.atomic_add(flag.data(), 1, 0);
  });
  job.wait_until(flag.data(), landfall::Compare::equal, 1);
  std::cout << "served\n";
}

}  // namespace

int main(int argc, char** argv) {
  int level = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  const int rank = rank_in(MPI_COMM_WORLD);
  std::array<char, MPI_MAX_PORT_NAME> port{};
  if (rank == 0) MPI_Open_port(MPI_INFO_NULL, port.data());
  MPI_Bcast(port.data(), port.size(), MPI_CHAR, 0, MPI_COMM_WORLD);
  if (rank == 0) serve(port.data());
  if (rank == 1) {
    std::this_thread::sleep_for(std::chrono::seconds(5));
    MPI_Comm server = MPI_COMM_NULL;
    MPI_Comm_connect(port.data(), MPI_INFO_NULL, 0, MPI_COMM_SELF, &server);
    MPI_Comm_disconnect(&server);
  }
  return MPI_Finalize();
}
