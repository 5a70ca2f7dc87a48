#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <numeric>
#include <vector>

#include "compare.hpp"

namespace {

/// Ways to hold four ints. MPI frees the types when it ends.
std::vector<Unit> four_ints() {
  MPI_Datatype pair = MPI_DATATYPE_NULL;
  MPI_Datatype run = MPI_DATATYPE_NULL;
  MPI_Datatype strided = MPI_DATATYPE_NULL;
  MPI_Datatype shuffled = MPI_DATATYPE_NULL;
  MPI_Datatype padded = MPI_DATATYPE_NULL;
  MPI_Datatype run_of_shuffled = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(2, MPI_INT, &pair);
  MPI_Type_contiguous(2, pair, &run);
  MPI_Type_vector(2, 2, 5, MPI_INT, &strided);
  MPI_Type_create_indexed_block(4, 1, std::array{3, 1, 0, 2}.data(), MPI_INT, &shuffled);
  MPI_Type_create_resized(MPI_INT, -4, 12, &padded);
  MPI_Type_contiguous(1, shuffled, &run_of_shuffled);
  // These have no gaps, and yet are not in order.
  MPI_Datatype backwards = MPI_DATATYPE_NULL;
  MPI_Datatype column = MPI_DATATYPE_NULL;
  MPI_Datatype transposed = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 2, -2, MPI_INT, &backwards);
  MPI_Type_vector(2, 1, 2, MPI_INT, &column);
  MPI_Type_create_resized(column, 0, 4, &column);
  MPI_Type_contiguous(2, column, &transposed);
  MPI_Type_create_resized(transposed, 0, 16, &transposed);
  std::vector<Unit> units = {{run},       {strided},         {shuffled},  {padded, 4},
                             {backwards}, {run_of_shuffled}, {transposed}};
  for (Unit& unit : units) MPI_Type_commit(&unit.type);
  units.push_back({MPI_INT, 4});
  return units;
}

TEST(Buffers, FromEmptyToLargeInBothKindsOfMemory) {
  for (const int units : {0, 1, 2048, 70001}) {
    for (const bool in_place : {false, true}) {
      expect_same_as_mpi({.units = units, .in_place = in_place});
      expect_same_as_mpi({.units = units, .in_place = in_place, .mpi_memory = true});
    }
  }
}

TEST(Buffers, EveryRankHasOtherTypesWithTheSameSignature) {
  const std::vector<Unit> units = four_ints();
  const int rank = rank_in(MPI_COMM_WORLD);
  for (std::size_t turn = 0; turn < units.size(); ++turn) {
    for (const bool in_place : {false, true}) {
      expect_same_as_mpi({.send = units[(rank + turn) % units.size()],
                          .receive = units[(rank + 2 * turn) % units.size()],
                          .units = 300,
                          .in_place = in_place});
    }
  }
}

TEST(Buffers, InCallsThatDoNotBlock) {
  const std::vector<Unit> units = four_ints();
  const int rank = rank_in(MPI_COMM_WORLD);
  for (const Form form : {Form::non_blocking, Form::persistent}) {
    for (const bool in_place : {false, true}) {
      expect_same_as_mpi({.units = 0, .in_place = in_place, .form = form});
      expect_same_as_mpi({.units = 9000, .in_place = in_place, .form = form});
      expect_same_as_mpi(
          {.send = units[rank], .receive = units[rank + 1], .in_place = in_place, .form = form});
    }
  }
}

/// A plane of a cube, across one axis. Planes across the first are contiguous.
std::vector<MPI_Datatype> planes(int edge, int axis) {
  std::vector<MPI_Datatype> types(edge);
  for (int plane = 0; plane < edge; ++plane) {
    const std::array shape = {edge, edge, edge};
    std::array part = shape;
    std::array start = {0, 0, 0};
    part[axis] = 1;
    start[axis] = plane;
    MPI_Type_create_subarray(3, shape.data(), part.data(), start.data(), MPI_ORDER_C, MPI_INT,
                             &types[plane]);
    MPI_Type_commit(&types[plane]);
  }
  return types;
}

TEST(Buffers, APencilTransposeHasATypeForEachBlock) {
  const int size = size_of(MPI_COMM_WORLD);
  const std::vector<int> ones(size, 1);
  const std::vector<int> zeroes(size);
  std::vector<int> cube(size * size * size);
  std::iota(cube.begin(), cube.end(), 1000 * rank_in(MPI_COMM_WORLD));
  for (int axis = 0; axis < 3; ++axis) {
    const auto transposed = [&](auto alltoallw) {
      std::vector<int> result(cube.size());
      alltoallw(cube.data(), ones.data(), zeroes.data(), planes(size, axis).data(), result.data(),
                ones.data(), zeroes.data(), planes(size, (axis + 1) % 3).data(), MPI_COMM_WORLD);
      return result;
    };
    const std::vector<int> expected = transposed(COLLECTIVE(Alltoallw, alltoallw).own());
    EXPECT_EQ(transposed(MPI_Alltoallw), expected);
  }
}

TEST(Buffers, PredefinedTypesWithPaddingKeepIt) {
  expect_same_as_mpi({.send = {MPI_SHORT_INT}, .receive = {MPI_SHORT_INT}});
  expect_same_as_mpi({.send = {MPI_DOUBLE_INT}, .receive = {MPI_DOUBLE_INT}});
}

TEST(Buffers, EmptySidesMayBeNull) {
  EXPECT_EQ(MPI_Alltoall(nullptr, 0, MPI_INT, nullptr, 0, MPI_INT, MPI_COMM_WORLD), MPI_SUCCESS);
}

TEST(Buffers, ScatterIgnoresTheSendSideAwayFromTheRoot) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> all(size_of(MPI_COMM_WORLD));
  std::iota(all.begin(), all.end(), 100);
  int mine = 0;
  if (rank == 0) {
    MPI_Scatter(all.data(), 1, MPI_INT, &mine, 1, MPI_INT, 0, MPI_COMM_WORLD);
  } else {
    MPI_Scatter(nullptr, -1, MPI_DATATYPE_NULL, &mine, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  EXPECT_EQ(mine, 100 + rank);
}

TEST(Buffers, SendAndReceiveBlocksMayInterleave) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  const std::vector<int> ones(size, 1);
  std::vector<int> offsets;
  std::vector<int> both;
  std::vector<int> expected;
  for (int peer = 0; peer < size; ++peer) {
    offsets.push_back(2 * peer);
    both.insert(both.end(), {rank * size + peer, -1});
    expected.insert(expected.end(), {rank * size + peer, peer * size + rank});
  }
  MPI_Alltoallv(both.data(), ones.data(), offsets.data(), MPI_INT, both.data() + 1, ones.data(),
                offsets.data(), MPI_INT, MPI_COMM_WORLD);
  EXPECT_EQ(both, expected);
}

TEST(Buffers, AllocatedMemoryServesWindowsAndMessages) {
  constexpr int kCount = 100000;
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  const int next = (rank + 1) % size;
  const int previous = (rank + size - 1) % size;
  int* memory = nullptr;
  MPI_Alloc_mem(sizeof(int) * 3 * kCount, MPI_INFO_NULL, static_cast<void*>(&memory));
  std::iota(memory, memory + kCount, rank);

  MPI_Sendrecv(memory, kCount, MPI_INT, next, 0, memory + kCount, kCount, MPI_INT, previous, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(memory + 2 * kCount, sizeof(int) * kCount, sizeof(int), MPI_INFO_NULL,
                 MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  MPI_Put(memory, kCount, MPI_INT, next, 0, kCount, MPI_INT, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);

  int wrong = 0;
  for (int i = 0; i < 2 * kCount; ++i) wrong += memory[kCount + i] != previous + i % kCount;
  EXPECT_EQ(wrong, 0);
  EXPECT_EQ(MPI_Free_mem(memory), MPI_SUCCESS);
}

TEST(Buffers, AForkedChildHasItsOwnCopyOfAllocatedMemory) {
  volatile int* word = nullptr;
  MPI_Alloc_mem(1 << 20, MPI_INFO_NULL, static_cast<void*>(&word));
  *word = 1;
  const pid_t child = fork();
  if (child == 0) {
    *word = 2;
    _exit(0);
  }
  waitpid(child, nullptr, 0);
  EXPECT_EQ(*word, 1);
  MPI_Free_mem(const_cast<int*>(word));
}

#if MPI_VERSION >= 4
TEST(Buffers, LargeCountCallsMeetOrdinaryOnes) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> all(size_of(MPI_COMM_WORLD));
  std::vector<int> expected(all.size());
  std::iota(expected.begin(), expected.end(), 0);
  if (rank % 2 == 0) {
    MPI_Allgather_c(&rank, 1, MPI_INT, all.data(), 1, MPI_INT, MPI_COMM_WORLD);
  } else {
    MPI_Allgather(&rank, 1, MPI_INT, all.data(), 1, MPI_INT, MPI_COMM_WORLD);
  }
  EXPECT_EQ(all, expected);
}
#endif

}  // namespace
