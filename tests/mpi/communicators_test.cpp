#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <string>
#include <thread>
#include <vector>

#include "compare.hpp"

namespace {

void use_and_free(MPI_Comm communicator) {
  if (communicator == MPI_COMM_NULL) return;
  expect_same_as_mpi({.communicator = communicator});
  MPI_Comm_free(&communicator);
}

TEST(Communicators, Self) { expect_same_as_mpi({.communicator = MPI_COMM_SELF}); }

TEST(Communicators, SplitBackwardsWithARankLeftOutAndSplitAgain) {
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Comm most = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank == 1 ? MPI_UNDEFINED : 0, -rank, &most);
  if (most == MPI_COMM_NULL) return;
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(most, rank % 2, 0, &half);
  use_and_free(most);
  use_and_free(half);
}

TEST(Communicators, RowsAndColumnsOfAGrid) {
  std::array shape = {0, 0};
  MPI_Dims_create(size_of(MPI_COMM_WORLD), 2, shape.data());
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 2, shape.data(), std::array{0, 0}.data(), 1, &grid);
  for (const auto& kept : {std::array{1, 0}, std::array{0, 1}}) {
    MPI_Comm line = MPI_COMM_NULL;
    MPI_Cart_sub(grid, kept.data(), &line);
    use_and_free(line);
  }
  use_and_free(grid);
}

TEST(Communicators, MadeByItsMembersAlone) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group some = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 3, std::array{4, 0, 2}.data(), &some);
  int member = MPI_UNDEFINED;
  MPI_Group_rank(some, &member);
  MPI_Comm communicator = MPI_COMM_NULL;
  if (member != MPI_UNDEFINED) MPI_Comm_create_group(MPI_COMM_WORLD, some, 0, &communicator);
  use_and_free(communicator);
  MPI_Group_free(&some);
  MPI_Group_free(&world);
}

TEST(Communicators, DuplicatedWithoutBlocking) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_idup(MPI_COMM_WORLD, &copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  use_and_free(copy);
}

// Open MPI's duplication makes non-blocking collectives of its own, at times that differ by rank.
TEST(Communicators, FirstUsedWhileBeingDuplicated) {
  for (int round = 0; round < 12; ++round) {
    MPI_Comm parent = MPI_COMM_NULL;
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &parent);
    MPI_Comm_idup(parent, &copy, &request);
    const int rank = rank_in(parent);
    for (int turn = 0, done = 0; turn < 10 && rank == round % 6; ++turn) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    }
    std::vector<int> ranks(size_of(parent));
    MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, parent);
    EXPECT_EQ(ranks.back(), std::ssize(ranks) - 1);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    use_and_free(copy);
    use_and_free(parent);
  }
}

TEST(Communicators, MergedFromTwoGroups) {
  const int side = rank_in(MPI_COMM_WORLD) % 2;
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm bridge = MPI_COMM_NULL;
  MPI_Comm merged = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, side, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - side, 0, &bridge);
  MPI_Intercomm_merge(bridge, 1 - side, &merged);
  use_and_free(merged);
  MPI_Comm_free(&bridge);
  MPI_Comm_free(&half);
}

TEST(Communicators, AHandleThatIsUsedAgainGetsANewTeam) {
  const int rank = rank_in(MPI_COMM_WORLD);
  for (int round = 0; round < 12; ++round) {
    MPI_Comm part = MPI_COMM_NULL;
    MPI_Comm_split(MPI_COMM_WORLD, rank % (round % 3 + 1), round % 2 == 0 ? rank : -rank, &part);
    use_and_free(part);
  }
}

// The members of the outer one are the number of the inner one, followed by its members.
TEST(Communicators, EachWithoutTheFirstMemberOfItsParent) {
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Comm outer = MPI_COMM_NULL;
  MPI_Comm inner = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank > 0 ? 0 : MPI_UNDEFINED, 0, &outer);
  if (rank == 0) return;
  MPI_Comm_split(outer, rank > 1 ? 0 : MPI_UNDEFINED, 0, &inner);
  expect_same_as_mpi({.communicator = outer});
  if (rank > 1) use_and_free(inner);
  use_and_free(outer);
}

#ifdef MPI_SESSION_NULL
TEST(Communicators, OfASessionBesideTheWorld) {
  MPI_Session session = MPI_SESSION_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "test", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &communicator);
  use_and_free(communicator);
  MPI_Group_free(&group);
  MPI_Session_finalize(&session);
}
#endif

TEST(Threads, EachHasItsOwnCommunicator) {
  std::vector<MPI_Comm> copies(4);
  for (MPI_Comm& copy : copies) MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  std::vector<std::jthread> threads;
  threads.reserve(copies.size());
  for (MPI_Comm copy : copies) {
    threads.emplace_back([copy] {
      for (int round = 0; round < 4; ++round) {
        expect_same_as_mpi({.communicator = copy,
                            .units = 500,
                            .in_place = round % 2 == 0,
                            .mpi_memory = round >= 2});
      }
    });
  }
  threads.clear();
  for (MPI_Comm& copy : copies) MPI_Comm_free(&copy);
}

// Rank 0's threads all wait at once, while the other ranks make the calls one by one, backwards.
TEST(Threads, AHundredCallsAreInProgress) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<MPI_Comm> copies(100);
  for (MPI_Comm& copy : copies) MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  const auto gather_ranks = [rank](MPI_Comm copy) {
    std::vector<int> ranks(size_of(copy));
    MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, copy);
    EXPECT_EQ(ranks.back(), std::ssize(ranks) - 1);
  };
  if (rank == 0) {
    std::vector<std::jthread> threads;
    threads.reserve(copies.size());
    for (MPI_Comm copy : copies) threads.emplace_back(gather_ranks, copy);
  } else {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    std::for_each(copies.rbegin(), copies.rend(), gather_ranks);
  }
  for (MPI_Comm& copy : copies) MPI_Comm_free(&copy);
}

// The synchronous send ends only if rank 0's MPI answers it, while rank 0 waits in the collective.
TEST(Progress, AReceiveCompletesWhileItsRankWaits) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> message(1 << 20, rank);
  const int count = static_cast<int>(message.size());
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) MPI_Irecv(message.data(), count, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
  if (rank == 1) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    MPI_Ssend(message.data(), count, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
  std::vector<int> ranks(size_of(MPI_COMM_WORLD));
  MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(ranks.back(), std::ssize(ranks) - 1);
  EXPECT_EQ(message.back(), rank == 0 ? 1 : rank);
}

// A receiver makes only carried calls, none of them long, until MPI has answered the sender.
TEST(Progress, AReceiveCompletesDuringManyShortCalls) {
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Comm pair = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &pair);
  const bool sends = rank_in(pair) == 1;
  int message = rank;
  MPI_Request request = MPI_REQUEST_NULL;
  if (!sends) MPI_Irecv(&message, 1, MPI_INT, 1, 0, pair, &request);
  std::array sent = {0, 0};
  for (int calls = 0, done = 0; sent[1] == 0; ++calls) {
    if (sends && calls == 10) MPI_Issend(&message, 1, MPI_INT, 0, 0, pair, &request);
    if (sends && calls >= 10) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    MPI_Allgather(&done, 1, MPI_INT, sent.data(), 1, MPI_INT, pair);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_free(&pair);
}

// MPI's own file layer makes collective calls by their PMPI_ names, which the library defines too.
TEST(Files, AreWrittenAndReadTogether) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const std::string path = testing::TempDir() + "ranks";
  MPI_File file = MPI_FILE_NULL;
  MPI_Info hints = MPI_INFO_NULL;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, "romio_cb_write", "enable");
  MPI_File_open(MPI_COMM_WORLD, path.c_str(),
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, hints, &file);
  MPI_Info_free(&hints);
  MPI_File_write_at_all(file, rank * MPI_Offset{sizeof rank}, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_sync(file);
  MPI_Barrier(MPI_COMM_WORLD);
  std::vector<int> ranks(size_of(MPI_COMM_WORLD), -1);
  MPI_File_read_at_all(file, 0, ranks.data(), std::ssize(ranks), MPI_INT, MPI_STATUS_IGNORE);
  std::vector<int> gathered(ranks.size());  // The program's own call is still carried.
  MPI_Allgather(&rank, 1, MPI_INT, gathered.data(), 1, MPI_INT, MPI_COMM_WORLD);
  EXPECT_EQ(gathered, ranks);
  MPI_File_close(&file);
  for (int i = 0; i < std::ssize(ranks); ++i) EXPECT_EQ(ranks[i], i);
}

#ifdef MPICH
// MPICH moves such a write only in completion calls that are given its request. The other ranks
// need rank 0's part of it before they start the all-to-all.
TEST(Files, AreWrittenWhileACarriedRequestIsAwaitedWithThem) {
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  const std::vector<int> column(256, rank);
  MPI_Datatype interleaved = MPI_DATATYPE_NULL;
  MPI_Type_vector(std::ssize(column), 1, size, MPI_INT, &interleaved);
  MPI_Type_commit(&interleaved);
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_WORLD, (testing::TempDir() + "columns").c_str(),
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, rank * MPI_Offset{sizeof rank}, MPI_INT, interleaved, "native",
                    MPI_INFO_NULL);
  for (const bool waits : {true, false}) {
    std::array<MPI_Request, 2> requests{};
    std::vector<int> ranks(size);
    MPI_File_iwrite_all(file, column.data(), std::ssize(column), MPI_INT, requests.data());
    if (rank != 0) MPI_Wait(requests.data(), MPI_STATUS_IGNORE);
    MPI_Ialltoall(column.data(), 1, MPI_INT, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD,
                  &requests[1]);
    if (waits) MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE);
    for (int done = 0; done == 0;) MPI_Testall(2, requests.data(), &done, MPI_STATUSES_IGNORE);
    EXPECT_EQ(ranks.back(), size - 1);
  }
  MPI_File_close(&file);
  MPI_Type_free(&interleaved);
}
#endif

}  // namespace
