// Calls that need more than one plain step, or that are left to MPI.

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <array>
#include <chrono>
#include <numeric>
#include <thread>
#include <utility>
#include <vector>

#include "compare.hpp"

namespace {

TEST(LeftToMpi, OnAnInterCommunicator) {
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm bridge = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 0, &bridge);
  std::vector<int> others(size_of(MPI_COMM_WORLD) - size_of(half));
  MPI_Allgather(&rank, 1, MPI_INT, others.data(), 1, MPI_INT, bridge);
  for (int i = 0; i < std::ssize(others); ++i) EXPECT_EQ(others[i], 2 * i + 1 - rank % 2);
  MPI_Comm_free(&bridge);
  MPI_Comm_free(&half);
}

// Each of six ranks has 6 kB carried, and leaves 1 + 1 + 1 + 6 + 6 + 2 + 3 + 4 + 34 to MPI.
TEST(LeftToMpi, AreReported) {
  constexpr int kCount = 250;
  const int size = size_of(MPI_COMM_WORLD);
  std::vector<int> send(40 * kCount);
  std::vector<int> receive(send.size());
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 1, &size, std::array{1}.data(), 0, &ring);
  MPI_Alltoall(send.data(), kCount, MPI_INT, receive.data(), kCount, MPI_INT, ring);
  MPI_Bcast(send.data(), kCount, MPI_INT, 0, ring);
  MPI_Allreduce(MPI_IN_PLACE, send.data(), kCount, MPI_INT, MPI_SUM, ring);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iscan(send.data(), receive.data(), kCount, MPI_INT, MPI_SUM, ring, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Reduce_scatter_block(send.data(), receive.data(), kCount, MPI_INT, MPI_SUM, ring);
  const std::vector<int> counts(size, kCount);
  MPI_Reduce_scatter(send.data(), receive.data(), counts.data(), MPI_INT, MPI_SUM, ring);
  MPI_Neighbor_alltoall(send.data(), kCount, MPI_INT, receive.data(), kCount, MPI_INT, ring);
  const std::array twice{2 * kCount, 2 * kCount};
  const std::array offsets{0, 2 * kCount};
  MPI_Neighbor_alltoallv(send.data(), std::array{kCount, 2 * kCount}.data(), offsets.data(),
                         MPI_INT, receive.data(), std::array{2 * kCount, kCount}.data(),
                         offsets.data(), MPI_INT, ring);
  const std::array types{MPI_INT, MPI_INT};
  const std::array<MPI_Aint, 2> places{0, 8 * kCount};
  MPI_Neighbor_alltoallw(send.data(), twice.data(), places.data(), types.data(), receive.data(),
                         twice.data(), places.data(), types.data(), ring);
  const int rank = rank_in(ring);
  MPI_Sendrecv(send.data(), 34 * kCount, MPI_INT, (rank + 1) % size, 0, receive.data(), 34 * kCount,
               MPI_INT, MPI_ANY_SOURCE, 0, ring, MPI_STATUS_IGNORE);
  MPI_Send(send.data(), kCount, MPI_INT, MPI_PROC_NULL, 0, ring);
  MPI_Comm_free(&ring);
}

TEST(Irregular, WhenOneRankUsesAbsoluteAddresses) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> ranks(size_of(MPI_COMM_WORLD));
  if (rank == 2) {
    MPI_Aint address = 0;
    MPI_Datatype absolute = MPI_DATATYPE_NULL;
    MPI_Get_address(&rank, &address);
    MPI_Type_create_hindexed_block(1, 1, &address, MPI_INT, &absolute);
    MPI_Type_commit(&absolute);
    MPI_Allgather(MPI_BOTTOM, 1, absolute, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD);
    MPI_Type_free(&absolute);
  } else {
    MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD);
  }
  for (int i = 0; i < std::ssize(ranks); ++i) EXPECT_EQ(ranks[i], i);
}

TEST(Irregular, WhenDisplacementsAreAbsoluteAddresses) {
  const int size = size_of(MPI_COMM_WORLD);
  void* const low = reinterpret_cast<void*>(1 << 30);  // A displacement is an int.
  ASSERT_EQ(mmap(low, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), low);
  *static_cast<int*>(low) = rank_in(MPI_COMM_WORLD);
  const std::vector<int> ones(size, 1);
  const std::vector<int> addresses(size, (1 << 30) / sizeof(int));
  std::vector<int> in_order(size);
  std::iota(in_order.begin(), in_order.end(), 0);
  std::vector<int> ranks(size, -1);
  MPI_Alltoallv(MPI_BOTTOM, ones.data(), addresses.data(), MPI_INT, ranks.data(), ones.data(),
                in_order.data(), MPI_INT, MPI_COMM_WORLD);
  EXPECT_EQ(ranks, in_order);
}

TEST(Irregular, WhenReceiversHaveRoomToSpare) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  const std::vector<int> ones(size, 1);
  std::vector<int> all(size);
  std::iota(all.begin(), all.end(), 0);
  for (const Form form : kForms) {
    // One receiver that cannot know, the root that does, and then everybody.
    for (const bool spare : {rank == 3, rank == 0, true}) {
      std::array mine = {-1, -1};
      COLLECTIVE(Scatterv, scatterv)
      (form, all.data(), ones.data(), all.data(), MPI_INT, mine.data(), spare ? 2 : 1, MPI_INT, 0,
       MPI_COMM_WORLD);
      EXPECT_EQ(mine, (std::array{rank, -1}));
    }
  }
}

TEST(Irregular, WhenTheLastElementIsHalfFilled) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  MPI_Datatype ends = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 2, MPI_INT, &ends);
  MPI_Type_commit(&ends);
  std::vector<int> all(6 * size, -1);
  MPI_Gather(std::array{rank, 1, 2}.data(), 3, MPI_INT, all.data(), 2, ends, 0, MPI_COMM_WORLD);
  std::vector<int> expected;
  for (int source = 0; source < size; ++source)
    expected.insert(expected.end(), {source, -1, 1, 2, -1, -1});
  if (rank == 0) {
    EXPECT_EQ(all, expected);
  }
}

// Blocks that fit may land before the members find that one does not.
TEST(Irregular, WhenACallInPlaceHasRoomToSpare) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  const std::vector<int> ones(size, 1);
  std::vector<int> room = ones;
  room[0] = 2;
  std::vector<int> offsets(size);
  std::vector<int> expected(2 * size, rank);
  for (int peer = 0; peer < size; ++peer) expected[offsets[peer] = 2 * peer] = peer;
  const std::vector<int> send(2 * size, rank);
  std::vector<int> blocks = send;
  MPI_Alltoallv(rank == 1 ? send.data() : MPI_IN_PLACE, ones.data(), offsets.data(), MPI_INT,
                blocks.data(), (rank == 1 ? room : ones).data(), offsets.data(), MPI_INT,
                MPI_COMM_WORLD);
  EXPECT_EQ(blocks, expected);
}

TEST(Irregular, WhenARankThatMustResendIsBlockedInMpi) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> all(size_of(MPI_COMM_WORLD));
  std::iota(all.begin(), all.end(), 0);
  std::array mine = {-1, -1};
  MPI_Request request = MPI_REQUEST_NULL;
  const auto complete = [&] {
    if (rank == 1) MPI_Recv(nullptr, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank == 2) MPI_Send(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    EXPECT_EQ(std::exchange(mine, {-1, -1}), (std::array{rank, -1}));
  };
  MPI_Iscatter(all.data(), 1, MPI_INT, mine.data(), 2, MPI_INT, 0, MPI_COMM_WORLD, &request);
  complete();

  // A request that gets less attention as it ages does not last this long.
  PERSISTENT(Scatter)
  (all.data(), 1, MPI_INT, mine.data(), 2, MPI_INT, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  for (int step = 0; step < 25; ++step) {
    MPI_Start(&request);
    complete();
  }
  MPI_Request_free(&request);
}

// Run with LANDFALL_MPI_LEAVE=gatherv,MPI_Alltoallw and LANDFALL_MPI_MIN_BLOCK=1k.
TEST(LeftToMpi, ByTheSettings) {
  expect_same_as_mpi({.units = 255});
  expect_same_as_mpi({.units = 256});
  expect_same_as_mpi({.units = 255, .form = Form::non_blocking});
}

// The same settings. The blocks are below the least size, or only some are, and the room is above.
TEST(LeftToMpi, ByAllMembersOrNone) {
  constexpr int kRoom = 2048;
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  const int sent = rank % 2 == 0 ? 1 : kRoom;
  const std::vector<char> send(size * kRoom, static_cast<char>(rank + 1));
  const auto source_of = [&](auto call, int block, auto... tail) {
    std::vector<char> receive(send.size());
    call(send.data(), sent, MPI_CHAR, receive.data(), kRoom, MPI_CHAR, tail..., MPI_COMM_WORLD);
    return receive[block * kRoom] - 1;
  };
  EXPECT_EQ(source_of(MPI_Scatter, 0, 2), 2);
  EXPECT_EQ(source_of(MPI_Gather, size - 1, 0), rank == 0 ? size - 1 : -1);
  EXPECT_EQ(source_of(MPI_Allgather, size - 1), size - 1);
  EXPECT_EQ(source_of(MPI_Alltoall, size - 1), size - 1);
}

// The same settings. Only rank 2 has room beyond the least size.
TEST(LeftToMpi, BySomeMembersEndsTheJob) {
  const char mine = 0;
  std::vector<char> receive(size_of(MPI_COMM_WORLD) * 2048);
  MPI_Allgather(&mine, 1, MPI_CHAR, receive.data(), rank_in(MPI_COMM_WORLD) == 2 ? 2048 : 1,
                MPI_CHAR, MPI_COMM_WORLD);
}

// Rank 2 also sends as much as it has room for.
TEST(LeftToMpi, BySomeMembersWhoseCountsDifferEndsTheJob) {
  const int count = rank_in(MPI_COMM_WORLD) == 2 ? 2048 : 1;
  const std::vector<char> send(size_of(MPI_COMM_WORLD) * 2048);
  std::vector<char> receive = send;
  MPI_Alltoall(send.data(), count, MPI_CHAR, receive.data(), count, MPI_CHAR, MPI_COMM_WORLD);
}

TEST(LeftToMpi, BySomeMembersMeetsNoLaterCall) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const std::vector<char> send(2048);
  std::vector<char> first(size_of(MPI_COMM_WORLD) * 2048);
  std::vector<char> second = first;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallgather(send.data(), 1, MPI_CHAR, first.data(), rank == 2 ? 2048 : 1, MPI_CHAR,
                 MPI_COMM_WORLD, &request);
  if (rank == 2) {
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    MPI_Allgather(send.data(), 2048, MPI_CHAR, second.data(), 2048, MPI_CHAR, MPI_COMM_WORLD);
  }
  MPI_Abort(MPI_COMM_WORLD, 2);  // The two calls have met, and succeeded.
}

TEST(LeftToMpi, BySomeMembersWhoseCountsDifferMeetsNoLaterCall) {
  const int count = rank_in(MPI_COMM_WORLD) == 2 ? 2048 : 1;
  const std::vector<char> send(2048);
  std::vector<char> first(size_of(MPI_COMM_WORLD) * 2048);
  std::vector<char> second = first;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallgather(send.data(), count, MPI_CHAR, first.data(), count, MPI_CHAR, MPI_COMM_WORLD,
                 &request);
  if (count > 1) {
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    MPI_Allgather(send.data(), 2048, MPI_CHAR, second.data(), 2048, MPI_CHAR, MPI_COMM_WORLD);
  }
  MPI_Abort(MPI_COMM_WORLD, 2);  // The two calls have met, and succeeded.
}

// Rank 2 comes when rank 3 has left many later calls, on many communicators.
TEST(LeftToMpi, BySomeMembersIsNotForgotten) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const char mine = 0;
  char copy = 0;
  std::vector<char> receive(size_of(MPI_COMM_WORLD) * 2048);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 2) MPI_Recv(nullptr, 0, MPI_CHAR, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Iallgather(&mine, 1, MPI_CHAR, receive.data(), rank == 2 ? 2048 : 1, MPI_CHAR, MPI_COMM_WORLD,
                 &request);
  for (int i = 0; rank == 3 && i < 2000; ++i) {
    MPI_Comm alone = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_SELF, &alone);
    MPI_Allgather(&mine, 1, MPI_CHAR, &copy, 1, MPI_CHAR, alone);
    MPI_Comm_free(&alone);
  }
  if (rank == 3) MPI_Send(nullptr, 0, MPI_CHAR, 2, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// With these counts, 32 bits of the last call's name equal those of a freed communicator's.
TEST(LeftToMpi, ByNoneThoughHalfANameIsTheSame) {
  std::vector<char> send(size_of(MPI_COMM_WORLD) * 2048);
  std::vector<char> receive(send.size());
  MPI_Comm copy = MPI_COMM_NULL;
  for (int i = 1; i < 4065; ++i) {
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    if (i > 3800 && i < 3820)
      MPI_Allgather(send.data(), 1, MPI_CHAR, receive.data(), 1, MPI_CHAR, copy);
    MPI_Comm_free(&copy);
  }
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  for (int i = 0; i <= 1172; ++i) {
    if (i == 1172 && rank_in(copy) == 1)
      std::this_thread::sleep_for(std::chrono::milliseconds(1200));
    ASSERT_EQ(MPI_Alltoall(send.data(), 2048, MPI_CHAR, receive.data(), 2048, MPI_CHAR, copy),
              MPI_SUCCESS);
  }
  MPI_Comm_free(&copy);
}

TEST(LeftToMpi, BySomeMembersIsNotHiddenByCallsBeforeItsStart) {
  const char mine = 0;
  std::vector<char> receive(size_of(MPI_COMM_WORLD) * 2048);
  MPI_Request request = MPI_REQUEST_NULL;
  PERSISTENT(Allgather)
  (&mine, 1, MPI_CHAR, receive.data(), rank_in(MPI_COMM_WORLD) == 2 ? 2048 : 1, MPI_CHAR,
   MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  MPI_Gather(&mine, 1, MPI_CHAR, receive.data(), 1, MPI_CHAR, 0, MPI_COMM_WORLD);
  MPI_Allgather(&mine, 1, MPI_CHAR, receive.data(), 1, MPI_CHAR, MPI_COMM_WORLD);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

TEST(LeftToMpi, BySomeMembersIsNotForgottenWithItsCommunicator) {
  const bool carries = rank_in(MPI_COMM_WORLD) == 2;
  const char mine = 0;
  char copy = 0;
  std::vector<char> receive(size_of(MPI_COMM_WORLD) * 2048);
  MPI_Comm all = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &all);
  if (carries) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Iallgather(&mine, 1, MPI_CHAR, receive.data(), carries ? 2048 : 1, MPI_CHAR, all, &request);
  if (!carries) {
    MPI_Comm_free(&all);
    MPI_Allgather(&mine, 1, MPI_CHAR, &copy, 1, MPI_CHAR, MPI_COMM_SELF);
    for (int i = 0; i < 600; ++i) {
      MPI_Comm alone = MPI_COMM_NULL;
      MPI_Comm_dup(MPI_COMM_SELF, &alone);
      MPI_Allgather(&mine, 1, MPI_CHAR, &copy, 1, MPI_CHAR, alone);
      MPI_Comm_free(&alone);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

TEST(LeftToMpi, BySomeMembersIsNotHiddenByManyCommunicators) {
  const bool carries = rank_in(MPI_COMM_WORLD) == 2;
  const char mine = 0;
  char copy = 0;
  std::vector<char> receive(size_of(MPI_COMM_WORLD) * 2048);
  MPI_Comm alone = MPI_COMM_NULL;
  for (int i = 0; i < 1000; ++i) {
    MPI_Comm_dup(MPI_COMM_SELF, &alone);
    MPI_Allgather(&mine, 1, MPI_CHAR, &copy, 1, MPI_CHAR, alone);
  }
  MPI_Comm all = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &all);
  if (carries) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Iallgather(&mine, 1, MPI_CHAR, receive.data(), carries ? 2048 : 1, MPI_CHAR, all, &request);
  MPI_Allgather(&mine, 1, MPI_CHAR, &copy, 1, MPI_CHAR, alone);
  if (!carries) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// All have left one call by the third, but rank 2 another than the rest.
TEST(LeftToMpi, BySomeMembersIsNotMadeUpForByAPersistentCall) {
  const bool is_odd_one = rank_in(MPI_COMM_WORLD) == 2;
  const std::array<char, 3> mine = {1, 2, 3};
  const std::array<int, 3> room = {is_odd_one ? 2048 : 1, is_odd_one ? 1 : 2048, 2048};
  std::vector<std::vector<char>> receive(3, std::vector<char>(size_of(MPI_COMM_WORLD) * 2048));
  std::array<MPI_Request, 3> requests{};
  PERSISTENT(Allgather)
  (mine.data(), 1, MPI_CHAR, receive[0].data(), room[0], MPI_CHAR, MPI_COMM_WORLD, MPI_INFO_NULL,
   requests.data());
  for (const int call : {1, 2}) {
    MPI_Iallgather(&mine.at(call), 1, MPI_CHAR, receive[call].data(), room.at(call), MPI_CHAR,
                   MPI_COMM_WORLD, &requests.at(call));
  }
  MPI_Wait(&requests.at(is_odd_one ? 2 : 1), MPI_STATUS_IGNORE);
  ADD_FAILURE() << "the second call has met the third";
  MPI_Abort(MPI_COMM_WORLD, 1);
}

TEST(LeftToMpi, ByOneInVainDoesNotCount) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const std::vector<char> send(2048);
  std::vector<char> receive(size_of(MPI_COMM_WORLD) * 2048);
  MPI_Datatype uncommitted = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(1, MPI_CHAR, &uncommitted);
  if (rank_in(MPI_COMM_WORLD) == 2) {
    EXPECT_NE(
        MPI_Allgather(send.data(), 1, uncommitted, receive.data(), 1, MPI_CHAR, MPI_COMM_WORLD),
        MPI_SUCCESS);
  }
  MPI_Type_free(&uncommitted);
  for (const int count : {1, 2048}) {
    EXPECT_EQ(MPI_Allgather(send.data(), count, MPI_CHAR, receive.data(), count, MPI_CHAR,
                            MPI_COMM_WORLD),
              MPI_SUCCESS);
  }
}

// Calls that all have left are not taken for this one, however long it waits.
TEST(LeftToMpi, ByNoneWhileOneIsLate) {
  const char mine = 0;
  std::vector<char> receive(size_of(MPI_COMM_WORLD) * 2048);
  for (const int room : {1, 2048, 1}) {
    if (room > 1 && rank_in(MPI_COMM_WORLD) == 0)
      std::this_thread::sleep_for(std::chrono::milliseconds(1200));
    MPI_Allgather(&mine, 1, MPI_CHAR, receive.data(), room, MPI_CHAR, MPI_COMM_WORLD);
  }
}

}  // namespace
