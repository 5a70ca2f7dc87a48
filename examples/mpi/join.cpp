// An MPI program that calls Landfall itself, to overlap an exchange with other work.
//
//   mpicxx -std=c++20 join.cpp $(pkg-config --cflags --libs landfall) -o join
//   mpirun -np 4 ./join

#include <algorithm>
#include <iostream>
#include <landfall/mpi.hpp>

namespace {

/// Returns how many values were wrong on this rank.
int exchange(MPI_Comm communicator) {
  int rank = 0;
  MPI_Comm_rank(communicator, &rank);

  landfall::Job job(landfall::join(communicator));  // job.rank() == rank
  auto send = job.allocate<int>(job.size());
  auto receive = job.allocate<int>(job.size());
  std::ranges::fill(send, rank);

  auto plan = job.world().plan_alltoall(send, receive);
  plan.start();
  MPI_Barrier(communicator);  // The plan progresses during other work, MPI calls included.
  plan.wait();

  int wrong = 0;
  for (int source = 0; source < job.size(); ++source) wrong += receive[source] != source;
  return wrong;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);

  // Any communicator will do. This one numbers the ranks backwards.
  MPI_Comm backwards = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &backwards);
  int wrong = exchange(backwards);  // The job ends before MPI does.
  MPI_Comm_free(&backwards);

  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) std::cout << wrong << " wrong values\n";
  MPI_Finalize();
  return wrong != 0;
}
