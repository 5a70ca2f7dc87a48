// Every rank runs the same tests. The programs link to MPI only, and Landfall is preloaded.

#include <gtest/gtest.h>
#include <mpi.h>

#include "world.hpp"

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  if (rank_in(MPI_COMM_WORLD) != 0) GTEST_FLAG_SET(brief, true);
  const int status = RUN_ALL_TESTS();
  int finalized = 0;
  MPI_Finalized(&finalized);
  return finalized != 0 || MPI_Finalize() == MPI_SUCCESS ? status : 1;
}
