#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <functional>
#include <numeric>
#include <utility>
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

/// Calls in which only rank 0's block for itself is large enough to ask for rounds. Other blocks
/// are empty, or go whole or in pieces that end within elements.
class Rounds : public testing::Test {
 protected:
  /// A block for each member, of units of four ints.
  struct Side {
    // NOLINTNEXTLINE(google-explicit-constructor)
    Side(Unit unit, int spare_units = 0) : types(size_of(MPI_COMM_WORLD), unit.type) {
      MPI_Aint lower_bound = 0;
      MPI_Aint extent = 0;
      MPI_Type_get_extent(unit.type, &lower_bound, &extent);
      const int rank = rank_in(MPI_COMM_WORLD);
      int elements = 4;  // Some types reach below their address.
      for (int member = 0; member < std::ssize(types); ++member) {
        const int sum = rank + member;
        const int units = sum == 0 ? 2'100'001 : std::array{0, 50'003, 9, 33'001}[sum % 4];
        // Where MPI itself tolerates it.
        const bool has_spare = units > 0 && member != rank;
        counts.push_back((units + (has_spare ? spare_units : 0)) * unit.count);
        offsets.push_back(std::exchange(elements, elements + counts.back() + 1));
        byte_offsets.push_back(static_cast<int>(offsets.back() * extent));
      }
      values.resize(elements * extent / sizeof(int));
      std::iota(values.begin(), values.end(), rank << 26);
    }

    std::vector<MPI_Datatype> types;
    std::vector<int> counts;
    std::vector<int> offsets;
    std::vector<int> byte_offsets;
    std::vector<int> values;
  };

  /// `call(function, values, tested)` receives into a copy of `before`, by Landfall and by MPI.
  template <class Collective, class Call>
  static void compare(Collective collective, const std::vector<int>& before, Call call) {
    std::vector<int> tested = before;
    std::vector<int> reference = before;
    call(collective.blocking, tested.data(), true);
    call(collective.own(), reference.data(), false);
    EXPECT_TRUE(tested == reference) << collective.name;
  }

  static void alltoallw(const Side& from, const Side& into, bool in_place = false) {
    compare(COLLECTIVE(Alltoallw, alltoallw), into.values, [&](auto f, int* values, bool tested) {
      f(in_place && tested ? MPI_IN_PLACE : from.values.data(), from.counts.data(),
        from.byte_offsets.data(), from.types.data(), values, into.counts.data(),
        into.byte_offsets.data(), into.types.data(), MPI_COMM_WORLD);
    });
  }

  /// This rank's choice among four_ints().
  Unit pick(const std::array<int, 6>& choices) const { return units_[choices.at(rank_)]; }

  int rank_ = rank_in(MPI_COMM_WORLD);
  std::vector<Unit> units_ = four_ints();
  Unit regular_ = pick({1, 3, 0, 4, 6, 7});
  Unit other_regular_ = pick({7, 4, 3, 6, 1, 0});
};

TEST_F(Rounds, SplitBlocksOfRegularTypes) { alltoallw(regular_, other_regular_); }

TEST_F(Rounds, MoveBlocksWholeIfATypeIsIrregular) { alltoallw(regular_, pick({7, 2, 5, 1, 7, 7})); }

TEST_F(Rounds, SendEachPieceBeforeItIsOverwrittenInPlace) {
  const Side both(other_regular_);
  alltoallw(both, both, true);
}

TEST_F(Rounds, LeaveSpareRoomAlone) { alltoallw(regular_, Side(other_regular_, 20'000)); }

TEST_F(Rounds, ServeScattersAndGathers) {
  const Side all(regular_);
  const Side own(other_regular_);
  compare(COLLECTIVE(Scatterv, scatterv), own.values, [&](auto f, int* values, bool /*tested*/) {
    f(all.values.data(), all.counts.data(), all.offsets.data(), all.types[0],
      rank_ == 0 ? MPI_IN_PLACE : values + 16, own.counts[0], own.types[0], 0, MPI_COMM_WORLD);
  });
  compare(COLLECTIVE(Gatherv, gatherv), all.values, [&](auto f, int* values, bool /*tested*/) {
    f(own.values.data() + 16, own.counts[0], own.types[0], values, all.counts.data(),
      all.offsets.data(), all.types[0], 0, MPI_COMM_WORLD);
  });
}

/// One array as both buffers, which MPI forbids. It must be as if a copy of it were sent.
class SharedArray : public Rounds {
 protected:
  /// The receive buffer begins `shift` ints after the send buffer.
  template <class Collective, class Call>
  void compare_shared(Collective collective, Form form, int shift, std::size_t ints, Call call) {
    std::vector<int> before(ints + std::abs(shift));
    std::iota(before.begin(), before.end(), rank_ << 26);
    compare(collective, before, [&](auto function, int* values, bool tested) {
      const int* send = (tested ? values : before.data()) + std::max(-shift, 0);
      int* receive = values + std::max(shift, 0);
      EXPECT_EQ(tested ? call(std::bind_front(collective, form), send, receive)
                       : call(function, send, receive),
                MPI_SUCCESS);
    });
  }

  void alltoallw(const Side& from, const Side& into, int shift, Form form = Form::blocking) {
    compare_shared(COLLECTIVE(Alltoallw, alltoallw), form, shift,
                   std::max(from.values.size(), into.values.size()),
                   [&](auto f, const int* send, int* receive) {
                     return f(send, from.counts.data(), from.byte_offsets.data(), from.types.data(),
                              receive, into.counts.data(), into.byte_offsets.data(),
                              into.types.data(), MPI_COMM_WORLD);
                   });
  }
};

TEST_F(SharedArray, IsRightInRounds) {
  alltoallw(regular_, other_regular_, 0);
  alltoallw(other_regular_, regular_, -100'000);
  alltoallw(regular_, pick({7, 2, 5, 1, 7, 7}), 100'000);
  alltoallw(regular_, Side(other_regular_, 20'000), 0);
}

TEST_F(SharedArray, IsRightInCallsThatDoNotBlock) {
  alltoallw(regular_, other_regular_, 0, Form::non_blocking);
  alltoallw(other_regular_, regular_, 12, Form::persistent);
}

TEST_F(SharedArray, IsRightAtARootAndInAnAllgather) {
  const Side all(regular_);
  const Side own(other_regular_);
  const std::size_t ints = std::max(all.values.size(), own.values.size());
  compare_shared(COLLECTIVE(Scatterv, scatterv), Form::blocking, 1'000'000, ints,
                 [&](auto f, const int* send, int* receive) {
                   return f(send, all.counts.data(), all.offsets.data(), all.types[0], receive,
                            own.counts[0], own.types[0], 0, MPI_COMM_WORLD);
                 });
  compare_shared(COLLECTIVE(Gatherv, gatherv), Form::blocking, 0, ints,
                 [&](auto f, const int* send, int* receive) {
                   return f(send + 16, own.counts[0], own.types[0], receive, all.counts.data(),
                            all.offsets.data(), all.types[0], 0, MPI_COMM_WORLD);
                 });
  for (const Form form : kForms) {
    compare_shared(COLLECTIVE(Allgather, allgather), form, -5, 1 << 20,
                   [&](auto f, const int* send, int* receive) {
                     return f(send + 16, 9000 * regular_.count, regular_.type, receive + 16,
                              9000 * other_regular_.count, other_regular_.type, MPI_COMM_WORLD);
                   });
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
