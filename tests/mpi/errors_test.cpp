#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <functional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "compare.hpp"

namespace {

// Where they do not, the library prints the cause.
#if defined(MPICH_NUMVERSION) && MPICH_NUMVERSION < 50000000
constexpr bool kCodesHoldText = false;
#else
constexpr bool kCodesHoldText = true;
#endif

std::vector<int> handled_codes;

// NOLINTNEXTLINE(readability-non-const-parameter): MPI prescribes the signature.
void record(MPI_Comm* /*communicator*/, int* code, ...) { handled_codes.push_back(*code); }

using Two = std::array<MPI_Request, 2>;
/// Returns once it has completed a request or failed.
using Way = std::function<int(Two&, MPI_Status*)>;

int some(decltype(&MPI_Testsome) complete, Two& requests, MPI_Status* statuses) {
  std::array<int, 2> indices{};
  int code = MPI_SUCCESS;
  for (int done = 0; done == 0 && code == MPI_SUCCESS;)
    code = complete(2, requests.data(), &done, indices.data(), statuses);
  return code;
}

const std::array<Way, 6> kWaysToCompleteTwo = {
    [](Two& requests, MPI_Status* statuses) {
      const int code = MPI_Waitall(2, requests.data(), statuses);
      EXPECT_EQ(statuses[0].MPI_ERROR, MPI_ERR_PENDING);
      return code;
    },
    [](Two& requests, MPI_Status* statuses) {
      int code = MPI_SUCCESS;
      for (int done = 0; done == 0 && code == MPI_SUCCESS;)
        code = MPI_Testall(2, requests.data(), &done, statuses);
      EXPECT_EQ(statuses[0].MPI_ERROR, MPI_ERR_PENDING);
      return code;
    },
    [](Two& requests, MPI_Status* statuses) {
      int index = 0;
      return MPI_Waitany(2, requests.data(), &index, statuses);
    },
    [](Two& requests, MPI_Status* statuses) {
      int code = MPI_SUCCESS;
      for (int index = 0, done = 0; done == 0;)
        code = MPI_Testany(2, requests.data(), &index, &done, statuses);
      return code;
    },
    std::bind_front(some, MPI_Waitsome),
    std::bind_front(some, MPI_Testsome)};

/// A communicator with a handler of its own. The world's stays fatal.
class Errors : public testing::Test {
 protected:
  void SetUp() override {
    MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator_);
    MPI_Comm_create_errhandler(record, &handler);
    MPI_Comm_set_errhandler(communicator_, handler);
    MPI_Errhandler_free(&handler);
  }
  void TearDown() override { MPI_Comm_free(&communicator_); }

  /// The call must reach the handler once, and give its cause in the code or else print it.
  static void expect_handled(const std::function<int()>& call, int expected_class,
                             const std::string& words) {
    testing::internal::CaptureStderr();
    const int code = call();
    const std::string printed = testing::internal::GetCapturedStderr();
    EXPECT_EQ(handled_codes, std::vector{code});
    handled_codes.clear();
    int error_class = MPI_SUCCESS;
    MPI_Error_class(code, &error_class);
    EXPECT_EQ(error_class, expected_class);
    const std::string cause = kCodesHoldText ? text_of(code) : printed;
    EXPECT_NE(cause.find(words), std::string::npos) << cause;
  }

  static std::string text_of(int code) {
    std::string text(MPI_MAX_ERROR_STRING, '\0');
    int length = 0;
    MPI_Error_string(code, text.data(), &length);
    text.resize(length);
    return text;
  }

  int alltoall(int count, MPI_Datatype type = MPI_INT, Form form = Form::blocking) {
    return COLLECTIVE(Alltoall, alltoall)(form, send_.data(), count, type, receive_.data(), count,
                                          type, communicator_);
  }
  MPI_Request start_alltoall(int count) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Ialltoall(send_.data(), count, MPI_INT, receive_.data(), count, MPI_INT, communicator_,
                  &request);
    return request;
  }
  /// For a message that nobody sends.
  MPI_Request start_receive() {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(&message_, 1, MPI_INT, MPI_ANY_SOURCE, 1, communicator_, &request);
    return request;
  }
  static void expect_only_the_second_to_end(const Way& complete, Two& requests) {
    std::array<MPI_Status, 2> statuses{};
    EXPECT_NE(complete(requests, statuses.data()), MPI_SUCCESS);
    EXPECT_EQ(std::exchange(handled_codes, {}).size(), 1);
    EXPECT_EQ(requests[1], MPI_REQUEST_NULL);
    MPI_Cancel(requests.data());
    MPI_Wait(requests.data(), MPI_STATUS_IGNORE);
  }
  int scatter(int root) {
    return MPI_Scatter(send_.data(), 1, MPI_INT, receive_.data(), 1, MPI_INT, root, communicator_);
  }

  MPI_Comm communicator_ = MPI_COMM_NULL;
  int rank_ = rank_in(MPI_COMM_WORLD);
  int message_ = 0;
  std::vector<int> send_ = std::vector<int>(100);
  std::vector<int> receive_ = std::vector<int>(100);
};

TEST_F(Errors, BadArgumentsAreRefusedWithoutTheOtherRanks) {
  if (rank_ == 1) {
    expect_handled([&] { return alltoall(-3); }, MPI_ERR_COUNT, "MPI_Alltoall: a count is -3");
    expect_handled([&] { return alltoall(1, MPI_DATATYPE_NULL); }, MPI_ERR_TYPE,
                   "MPI_DATATYPE_NULL");
    expect_handled([&] { return alltoall(-3, MPI_INT, Form::non_blocking); }, MPI_ERR_COUNT,
                   "MPI_Ialltoall: a count");
    expect_handled([&] { return scatter(99); }, MPI_ERR_ROOT, "the root is 99");
    expect_handled(
        [&] { return MPI_Alltoall(send_.data(), 1, MPI_INT, nullptr, 1, MPI_INT, communicator_); },
        MPI_ERR_BUFFER, "null");
    expect_handled(
        [&] {
          return MPI_Alltoall(send_.data(), 1, MPI_INT, MPI_IN_PLACE, 1, MPI_INT, communicator_);
        },
        MPI_ERR_ARG, "MPI_IN_PLACE");
  }
  MPI_Barrier(communicator_);
  expect_same_as_mpi({.communicator = communicator_});
}

TEST_F(Errors, TooLittleRoomFailsOnEveryRank) {
  for (const Form form : kForms) {
    expect_handled([&] { return alltoall(rank_ == 4 ? 2 : 1, MPI_INT, form); }, MPI_ERR_TRUNCATE,
                   "rank 4 sends 8 bytes to rank 0, which has room for 4");
  }
  expect_same_as_mpi({.communicator = communicator_});
}

TEST_F(Errors, AStatusSaysWhichOfSeveralRequestsFailed) {
  std::array requests = {start_alltoall(0), start_alltoall(rank_ == 4 ? 2 : 1)};
  std::array<MPI_Status, 2> statuses{};
  statuses[0].MPI_ERROR = -1;
  EXPECT_EQ(MPI_Waitall(2, requests.data(), statuses.data()), MPI_ERR_IN_STATUS);
  EXPECT_EQ(statuses[0].MPI_ERROR, MPI_SUCCESS);
  EXPECT_EQ(std::exchange(handled_codes, {}), std::vector{statuses[1].MPI_ERROR});
}

TEST_F(Errors, AFailedRequestIsReportedBesideAMessageThatNeverComes) {
  for (const auto& complete : kWaysToCompleteTwo) {
    std::array requests = {start_receive(), start_alltoall(rank_ == 4 ? 2 : 1)};
    expect_only_the_second_to_end(complete, requests);
  }
}

// MPI may make the next request from the memory of one that has failed.
TEST_F(Errors, ACarriedRequestInheritsNoEarlierFailure) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);  // MPICH raises it there.
  const auto start_truncated = [&] {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(&message_, 1, MPI_INT, rank_ ^ 1, 0, communicator_, &request);
    MPI_Send(send_.data(), 2, MPI_INT, rank_ ^ 1, 0, communicator_);
    return request;
  };
  MPI_Request first = start_truncated();
  EXPECT_NE(MPI_Wait(&first, MPI_STATUS_IGNORE), MPI_SUCCESS);
  Two requests = {start_alltoall(1), start_truncated()};
  std::array<MPI_Status, 2> statuses{};
  int code = MPI_SUCCESS;
  for (int done = 0; done == 0 && code == MPI_SUCCESS;)
    code = MPI_Testall(2, requests.data(), &done, statuses.data());
  EXPECT_EQ(code, MPI_ERR_IN_STATUS);
  EXPECT_EQ(MPI_Wait(requests.data(), MPI_STATUS_IGNORE), MPI_SUCCESS);
  handled_codes.clear();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
}

TEST_F(Errors, AFailureOfMpisIsReportedBesideACallThatOthersHaveYetToMake) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);  // MPICH raises it there.
  if (rank_ == 1) MPI_Send(send_.data(), 2, MPI_INT, 0, 0, communicator_);
  if (rank_ != 0) MPI_Barrier(MPI_COMM_WORLD);
  std::array<MPI_Request, 2> requests = {start_alltoall(1), MPI_REQUEST_NULL};
  if (rank_ == 0) {
    std::array<MPI_Status, 2> statuses{};
    MPI_Irecv(&message_, 1, MPI_INT, 1, 0, communicator_, &requests[1]);
    EXPECT_EQ(MPI_Waitall(2, requests.data(), statuses.data()), MPI_ERR_IN_STATUS);
    EXPECT_EQ(statuses[0].MPI_ERROR, MPI_ERR_PENDING);
    EXPECT_NE(statuses[1].MPI_ERROR, MPI_SUCCESS);
    handled_codes.clear();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  EXPECT_EQ(MPI_Wait(requests.data(), MPI_STATUS_IGNORE), MPI_SUCCESS);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
}

TEST_F(Errors, AnArrayWithAnActiveRequestIsNotStartedAtAll) {
  std::array<MPI_Request, 2> requests{};
  for (MPI_Request& request : requests) {
    PERSISTENT(Alltoall)
    (nullptr, 0, MPI_INT, nullptr, 0, MPI_INT, communicator_, MPI_INFO_NULL, &request);
  }
  MPI_Start(&requests[1]);
  expect_handled([&] { return MPI_Startall(2, requests.data()); }, MPI_ERR_REQUEST, "active");
  EXPECT_EQ(MPI_Start(requests.data()), MPI_SUCCESS);
  MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE);
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

TEST_F(Errors, ATypeThatCannotBeUnpackedIsRefusedWithoutTheOtherRanks) {
  MPI_Datatype uncommitted = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 2, MPI_INT, &uncommitted);
  const auto receive = [&] {
    return MPI_Alltoall(send_.data(), 2, MPI_INT, receive_.data(), 1, uncommitted, communicator_);
  };
  if (rank_ == 1) expect_handled(receive, MPI_ERR_TYPE, "MPI_Alltoall");
  MPI_Type_free(&uncommitted);
  expect_same_as_mpi({.communicator = communicator_});
}

TEST_F(Errors, ARequestKeepsTheHandlerOfItsFreedCommunicator) {
  for (const bool persistent : {false, true}) {
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Comm_dup(communicator_, &copy);
    MPI_Request request = MPI_REQUEST_NULL;
    const auto call = [&](auto function, auto... tail) {
      function(send_.data(), 2, MPI_INT, receive_.data(), 1, MPI_INT, copy, tail..., &request);
    };
    persistent ? call(PERSISTENT(Alltoall), MPI_INFO_NULL) : call(MPI_Ialltoall);
    MPI_Comm_free(&copy);
    if (persistent) MPI_Start(&request);
    expect_handled([&] { return MPI_Wait(&request, MPI_STATUS_IGNORE); }, MPI_ERR_TRUNCATE, "room");
    if (persistent) MPI_Request_free(&request);
  }
}

TEST_F(Errors, ACallInProgressIsNeitherFreedNorCancelled) {
  if (rank_ != 0) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Request request = start_alltoall(1);
  if (rank_ == 0) {
    expect_handled([&] { return MPI_Request_free(&request); }, MPI_ERR_REQUEST, "in progress");
    expect_handled([&] { return MPI_Cancel(&request); }, MPI_ERR_REQUEST, "cancelled");
    expect_handled([&] { return MPI_Start(&request); }, MPI_ERR_REQUEST, "active");
    MPI_Barrier(MPI_COMM_WORLD);
  }
  EXPECT_EQ(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_SUCCESS);
}

TEST_F(Errors, DifferentRootsFailOnEveryRank) {
  expect_handled([&] { return scatter(rank_ == 2 ? 1 : 0); }, MPI_ERR_ROOT, "rank 2 names root 1");
}

TEST_F(Errors, DifferentCallsFailOnEveryRank) {
  expect_handled([&] { return rank_ == 3 ? scatter(0) : alltoall(1); }, MPI_ERR_OTHER,
                 "rank 0 calls MPI_Alltoall, but rank 3 calls MPI_Scatter");
}

TEST_F(Errors, AFailureToPackReachesTheHandlerOnce) {
  MPI_Datatype uncommitted = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 2, MPI_INT, &uncommitted);
  expect_handled([&] { return alltoall(1, uncommitted); }, MPI_ERR_TYPE, "MPI_Alltoall");
  MPI_Type_free(&uncommitted);
}

void throw_instead(MPI_Comm* /*communicator*/, int* /*code*/, ...) {
  throw std::domain_error("MPI");
}

TEST_F(Errors, AHandlerMayThrow) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(throw_instead, &handler);
  MPI_Comm_set_errhandler(communicator_, handler);
  MPI_Errhandler_free(&handler);
  EXPECT_THROW(alltoall(-3), std::domain_error);
  expect_same_as_mpi({.communicator = communicator_});
}

#ifdef MPI_ERRORS_ABORT
using Aborts = Errors;

TEST_F(Aborts, AfterPrintingTheCause) {
  MPI_Comm_set_errhandler(communicator_, MPI_ERRORS_ABORT);
  alltoall(-3);
}
#endif

/// One rank makes a call that the others never make. They go on to MPI_Finalize, which fails.
void call_alone(MPI_Comm communicator) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(communicator, MPI_ERRORS_RETURN);
  if (rank_in(communicator) != 1) {
    EXPECT_NE(MPI_Finalize(), MPI_SUCCESS);
    return;
  }
  std::vector<int> all(size_of(communicator));
  EXPECT_NE(MPI_Scatter(all.data(), 1, MPI_INT, MPI_IN_PLACE, 1, MPI_INT, 1, communicator),
            MPI_SUCCESS);
}

TEST(Unmatched, OnTheWorld) { call_alone(MPI_COMM_WORLD); }

TEST(Unmatched, OnACommunicatorsFirstCall) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  call_alone(copy);
}

// The others begin the first request only once rank 0 has returned.
void fail_behind_a_pending_request(bool polls) {
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  const int rank = rank_in(MPI_COMM_WORLD);
  const std::array<int, 2> two{};
  std::vector<int> room(2 * size_of(MPI_COMM_WORLD));
  std::vector<int> ranks = room;
  std::array<MPI_Request, 3> requests = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  std::array<MPI_Status, 3> statuses{};
  const auto start_first = [&] {
    MPI_Iallgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, other, requests.data());
  };
  MPI_Iallgather(two.data(), 2, MPI_INT, room.data(), rank == 1 ? 1 : 2, MPI_INT, MPI_COMM_WORLD,
                 &requests[1]);
  if (rank == 0) {
    start_first();
    MPI_Irecv(nullptr, 0, MPI_INT, 1, 0, other, &requests[2]);
    int code = polls ? MPI_SUCCESS : MPI_Waitall(3, requests.data(), statuses.data());
    for (int done = 0; polls && done == 0 && code == MPI_SUCCESS;)
      code = MPI_Testall(3, requests.data(), &done, statuses.data());
    EXPECT_EQ(code, MPI_ERR_IN_STATUS);
    EXPECT_EQ(statuses[0].MPI_ERROR, MPI_ERR_PENDING);
  } else {
    EXPECT_NE(MPI_Wait(&requests[1], MPI_STATUS_IGNORE), MPI_SUCCESS);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0) start_first();
  if (rank == 1) MPI_Send(nullptr, 0, MPI_INT, 0, 0, other);
  EXPECT_EQ(MPI_Waitall(3, requests.data(), statuses.data()), MPI_SUCCESS);
  MPI_Comm_free(&other);
}

TEST(MixedWaitall, ReturnsForAFailureBehindAPendingRequest) {
  fail_behind_a_pending_request(false);
  fail_behind_a_pending_request(true);
}

TEST(Unmatched, WhenEveryRankWaitsForAnother) {
  std::array<MPI_Comm, 2> copies{};
  for (MPI_Comm& copy : copies) {
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Comm_set_errhandler(copy, MPI_ERRORS_RETURN);
  }
  EXPECT_NE(COLLECTIVE(Alltoall, alltoall)(Form::non_blocking, nullptr, 0, MPI_INT, nullptr, 0,
                                           MPI_INT, copies.at(rank_in(MPI_COMM_WORLD) % 2)),
            MPI_SUCCESS);
}

// The job ends only if each of these ways counts as waiting.
TEST(Unmatched, BesidePendingReceivesAndInEveryWaitCall) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::array<MPI_Comm, 2> copies{};
  for (MPI_Comm& copy : copies) {
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Comm_set_errhandler(copy, MPI_ERRORS_RETURN);
  }
  MPI_Comm own = copies.at(rank % 2);
  Two requests = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  MPI_Irecv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 0, own, &requests[1]);
  if (rank > 0) MPI_Ialltoall(nullptr, 0, MPI_INT, nullptr, 0, MPI_INT, own, requests.data());
  int index = 0;
  int done = 0;
  const std::array<std::function<int()>, 5> ways = {
      [&] { return MPI_Alltoall(nullptr, 0, MPI_INT, nullptr, 0, MPI_INT, own); },
      [&] { return MPI_Wait(requests.data(), MPI_STATUS_IGNORE); },
      [&] { return MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE); },
      [&] { return MPI_Waitany(1, requests.data(), &index, MPI_STATUS_IGNORE); },
      [&] { return MPI_Waitsome(1, requests.data(), &done, &index, MPI_STATUSES_IGNORE); }};
  EXPECT_NE(ways.at(std::min(rank, 4))(), MPI_SUCCESS);
  MPI_Cancel(&requests[1]);
  MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
}

// MPICH 5 frees the code of the first failure before MPI_Finalize sees the second.
TEST(Unmatched, AfterAnEarlierFailure) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const auto call = rank_in(MPI_COMM_WORLD) == 0 ? MPI_Allgather : MPI_Alltoall;
  EXPECT_NE(call(nullptr, 0, MPI_INT, nullptr, 0, MPI_INT, MPI_COMM_WORLD), MPI_SUCCESS);
  if (rank_in(MPI_COMM_WORLD) == 1) {
    EXPECT_NE(call(nullptr, 0, MPI_INT, nullptr, 0, MPI_INT, MPI_COMM_WORLD), MPI_SUCCESS);
  } else {
    EXPECT_EQ(MPI_Finalize(), MPI_ERR_OTHER) << "an added code has no meaning any more";
  }
}

/// Each of these ends the Landfall job, so each needs a launch of its own.
class Paused : public Errors {
 protected:
  static constexpr int kVictim = 4;

  /// Returns its process id.
  int pause_victim(int victims_rank = kVictim) const {
    int victim = getpid();
    MPI_Bcast(&victim, 1, MPI_INT, victims_rank, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank_ == victims_rank) raise(SIGSTOP);
    return victim;
  }

  void pause_victim_during_alltoall(Form form = Form::blocking) {
    const int victim = pause_victim();
    expect_handled([&] { return alltoall(1, MPI_INT, form); }, MPI_ERR_OTHER, "rank 4");
    expect_handled([&] { return scatter(0); }, MPI_ERR_OTHER, "rank 4");
    if (rank_ == 0) kill(victim, SIGCONT);
  }
};

TEST_F(Paused, OnACommunicatorInUse) {
  EXPECT_EQ(alltoall(1), MPI_SUCCESS);
  pause_victim_during_alltoall();
}

TEST_F(Paused, OnACommunicatorsFirstCall) { pause_victim_during_alltoall(); }

TEST_F(Paused, WhileARequestIsAwaited) { pause_victim_during_alltoall(Form::non_blocking); }

TEST_F(Paused, WhileRequestsOfBothLibrariesAreAwaited) {
  const int victim = pause_victim();
  if (rank_ == kVictim) return expect_handled([&] { return scatter(0); }, MPI_ERR_OTHER, "rank 4");
  std::array<Two, kWaysToCompleteTwo.size()> pairs{};
  for (Two& pair : pairs) pair = {start_receive(), start_alltoall(0)};
  for (std::size_t i = 0; i < pairs.size(); ++i)
    expect_only_the_second_to_end(kWaysToCompleteTwo.at(i), pairs.at(i));
  if (rank_ == 0) kill(victim, SIGCONT);
}

TEST_F(Paused, AmongVeryManyRequests) {
  constexpr int kCount = 10'000;
  std::vector<int> receive(static_cast<std::size_t>(kCount) * size_of(MPI_COMM_WORLD));
  std::vector<MPI_Request> requests(rank_ == 0 ? kCount : 0);
  for (std::size_t i = 0; i < requests.size(); ++i) {
    MPI_Iallgather(&rank_, 1, MPI_INT, &receive[i * size_of(MPI_COMM_WORLD)], 1, MPI_INT,
                   MPI_COMM_WORLD, &requests[i]);
  }
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int victim = pause_victim();
  if (rank_ != 0) return expect_handled([&] { return scatter(0); }, MPI_ERR_OTHER, "rank 4");
  std::vector<MPI_Status> statuses(kCount);
  EXPECT_EQ(MPI_Waitall(kCount, requests.data(), statuses.data()), MPI_ERR_IN_STATUS);
  EXPECT_EQ(requests.front(), MPI_REQUEST_NULL);
  EXPECT_EQ(statuses.back().MPI_ERROR, MPI_ERR_PENDING);
  for (int done = 0; done == 0;)
    ASSERT_EQ(MPI_Testall(kCount, requests.data(), &done, statuses.data()), MPI_ERR_IN_STATUS);
  EXPECT_EQ(std::ranges::count(requests, MPI_REQUEST_NULL), kCount);
  kill(victim, SIGCONT);
}

/// Lets MPI finish what is pending, beneath a frame that covers those of the calls before.
[[gnu::noinline]] bool stack_survives_progress() {
  std::array<volatile char, 1 << 16> frame;
  std::ranges::fill(frame, 'x');
  for (int round = 0; round < 20; ++round) MPI_Barrier(MPI_COMM_WORLD);
  return std::ranges::all_of(frame, [](char byte) { return byte == 'x'; });
}

// Whatever a communicator's first call expects from rank 0 arrives here after the call has failed.
TEST_F(Paused, LeavesNothingPendingOnTheStack) {
  const int victim = pause_victim(0);
  expect_handled([&] { return alltoall(1); }, MPI_ERR_OTHER, "rank 0");
  if (rank_ == 1) {
    sleep(1);  // The other survivors fail too.
    kill(victim, SIGCONT);
  }
  EXPECT_TRUE(stack_survives_progress());
}

TEST_F(Paused, WithTheDefaultHandler) {
  MPI_Comm_set_errhandler(communicator_, MPI_ERRORS_ARE_FATAL);
  pause_victim();
  alltoall(1);
}

}  // namespace
