// Calls from the attribute callbacks with which libraries clean up.

#include <gtest/gtest.h>

#include <cstdlib>
#include <vector>

#include "compare.hpp"

namespace {

void on_free(MPI_Comm communicator, MPI_Comm_delete_attr_function* callback) {
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, callback, &key, nullptr);
  MPI_Comm_set_attr(communicator, key, nullptr);
}

int use(MPI_Comm communicator, int /*key*/, void* /*attribute*/, void* /*state*/) {
  expect_same_as_mpi({.communicator = communicator});
  return MPI_SUCCESS;
}

// MPI deletes attributes in any order, and then gives the handle to another communicator.
TEST(Callbacks, MayUseTheCommunicatorThatIsBeingFreed) {
  for (int round = 0; round < 12; ++round) {
    const int rank = rank_in(MPI_COMM_WORLD);
    MPI_Comm part = MPI_COMM_NULL;
    MPI_Comm_split(MPI_COMM_WORLD, rank % (round % 2 + 1), 0, &part);
    if ((round + rank) % 2 == 0) on_free(part, use);
    if (round % 3 != 0) expect_same_as_mpi({.communicator = part});
    if ((round + rank) % 2 != 0) on_free(part, use);
    round < 6 ? MPI_Comm_free(&part) : MPI_Comm_disconnect(&part);
  }
}

int do_nothing(MPI_Comm /*communicator*/, int /*key*/, void* /*attribute*/, void* /*state*/) {
  return MPI_SUCCESS;
}

int use_beside_a_new_one(MPI_Comm dying, int /*key*/, void* /*attribute*/, void* /*state*/) {
  const int rank = rank_in(dying);
  std::vector<int> ranks(size_of(dying), -1);
  MPI_Comm own = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_SELF, &own);
  MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, own);
  MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, dying);
  for (int i = 0; i < std::ssize(ranks); ++i) EXPECT_EQ(ranks[i], i);
  return MPI_Comm_free(&own);
}

// MPICH runs them only when the request is completed.
TEST(Callbacks, MayMakeCommunicatorsWhenAPendingRequestHasPutThemOff) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  int message = 0;
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  on_free(copy, use_beside_a_new_one);
  on_free(copy, do_nothing);
  MPI_Recv_init(&message, 1, MPI_INT, rank, 0, copy, &request);
  MPI_Comm_free(&copy);
  MPI_Request_free(&request);
}

int clean_up(MPI_Comm /*self*/, int /*key*/, void* /*attribute*/, void* /*state*/) {
  expect_same_as_mpi({.communicator = MPI_COMM_SELF});
  expect_same_as_mpi({.communicator = MPI_COMM_WORLD});
  if (testing::Test::HasFailure()) std::abort();  // main() has its status already.
  return MPI_SUCCESS;
}

// MPI is whole until the callbacks on MPI_COMM_SELF have run.
TEST(Finalize, ItsCallbacksMeetRanksThatHaveNotCalledIt) {
  if (rank_in(MPI_COMM_WORLD) % 2 == 0) {
    on_free(MPI_COMM_SELF, clean_up);
  } else {
    clean_up(MPI_COMM_SELF, 0, nullptr, nullptr);
  }
}

}  // namespace
