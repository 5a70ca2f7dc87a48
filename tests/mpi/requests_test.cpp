// Non-blocking and persistent calls, beside requests of MPI's own.

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <functional>
#include <numeric>
#include <vector>

#include "forms.hpp"
#include "world.hpp"

namespace {

/// An all-to-all whose values show who sent them, and in which round.
class Transpose {
 public:
  explicit Transpose(MPI_Comm communicator = MPI_COMM_WORLD) : communicator_(communicator) {}

  MPI_Request start(int round) {
    MPI_Request request = MPI_REQUEST_NULL;
    fill(round);
    MPI_Ialltoall(send_.data(), 1, MPI_INT, receive_.data(), 1, type_, communicator_, &request);
    return request;
  }

  MPI_Request init() {
    MPI_Request request = MPI_REQUEST_NULL;
    PERSISTENT(Alltoall)
    (send_.data(), 1, MPI_INT, receive_.data(), 1, type_, communicator_, MPI_INFO_NULL, &request);
    return request;
  }

  void fill(int round) {
    round_ = round;
    std::iota(send_.begin(), send_.end(), 10000 * round + 100 * rank_);
  }

  void check() const {
    for (int source = 0; source < size_; ++source) {
      EXPECT_EQ(receive_[2 * source], 10000 * round_ + 100 * source + rank_);
    }
  }

  MPI_Datatype type() const { return type_; }
  void free_type() { MPI_Type_free(&type_); }

 private:
  /// Every other int, so that a result appears only when the request is completed.
  static MPI_Datatype padded_int() {
    MPI_Datatype type = MPI_DATATYPE_NULL;
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &type);
    MPI_Type_commit(&type);
    return type;
  }

  MPI_Comm communicator_;
  int rank_ = rank_in(communicator_);
  int size_ = size_of(communicator_);
  int round_ = 0;
  MPI_Datatype type_ = padded_int();
  std::vector<int> send_ = std::vector<int>(size_);
  std::vector<int> receive_ = std::vector<int>(2 * size_);
};

constexpr int kCount = 7;
using Handles = std::array<MPI_Request, kCount>;
/// Completes some of the requests and returns their indices, or MPI_UNDEFINED if none was active.
using Way = std::function<std::vector<int>(Handles&, MPI_Status*)>;

std::vector<int> some(decltype(&MPI_Testsome) complete, Handles& handles, MPI_Status* statuses) {
  std::vector<int> indices(kCount);
  int done = 0;
  EXPECT_EQ(complete(kCount, handles.data(), &done, indices.data(), statuses), MPI_SUCCESS);
  if (done == MPI_UNDEFINED) return {MPI_UNDEFINED};
  indices.resize(done);
  return indices;
}

const std::array<Way, 4> kWaysToCompleteSome = {
    [](Handles& handles, MPI_Status* statuses) {
      int index = 0;
      MPI_Waitany(kCount, handles.data(), &index, statuses);
      return std::vector{index};
    },
    [](Handles& handles, MPI_Status* statuses) {
      int index = 0;
      int done = 0;
      MPI_Testany(kCount, handles.data(), &index, &done, statuses);
      return done != 0 ? std::vector{index} : std::vector<int>();
    },
    std::bind_front(some, MPI_Waitsome), std::bind_front(some, MPI_Testsome)};

const std::array<std::function<void(Handles&, MPI_Status*)>, 4> kWaysToCompleteAll = {
    [](Handles& handles, MPI_Status* statuses) { MPI_Waitall(kCount, handles.data(), statuses); },
    [](Handles& handles, MPI_Status* statuses) {
      const Handles before = handles;
      for (int done = 0; done == 0; MPI_Testall(kCount, handles.data(), &done, statuses)) {
        ASSERT_EQ(handles, before);
      }
    },
    [](Handles& handles, MPI_Status* statuses) {
      for (int i = kCount - 1; i >= 0; --i) MPI_Wait(&handles[i], statuses + i);
    },
    [](Handles& handles, MPI_Status* statuses) {
      for (int i = 0, done = 0; i < kCount; i += done) MPI_Test(&handles[i], &done, statuses + i);
    }};

/// Carried calls and messages in one array, with a null and an inactive request.
class Requests : public testing::Test {
 protected:
  static constexpr int kReceive = 1;

  void TearDown() override {
    for (const int index : {4, 6}) {
      MPI_Request_free(&handles_[index]);
      EXPECT_EQ(handles_[index], MPI_REQUEST_NULL);
    }
  }

  void start_all() {
    ++round_;
    handles_[0] = calls_[0].start(round_);
    MPI_Irecv(&message_, 1, MPI_INT, (rank_ + size_ - 1) % size_, 0, MPI_COMM_WORLD,
              &handles_[kReceive]);
    handles_[2] = calls_[1].start(-round_);
    MPI_Issend(&round_, 1, MPI_INT, (rank_ + 1) % size_, 0, MPI_COMM_WORLD, &handles_[3]);
    calls_[2].fill(round_);
    MPI_Start(&handles_[4]);
  }

  void check_all(const MPI_Status& of_receive) const {
    for (const Transpose& call : calls_) call.check();
    EXPECT_EQ(message_, round_);
    EXPECT_EQ(of_receive.MPI_SOURCE, (rank_ + size_ - 1) % size_);
    for (int i = 0; i < kCount; ++i) EXPECT_EQ(handles_[i] != MPI_REQUEST_NULL, i == 4 || i == 6);
  }

  int rank_ = rank_in(MPI_COMM_WORLD);
  int size_ = size_of(MPI_COMM_WORLD);
  int round_ = 0;
  int message_ = 0;
  std::array<Transpose, 3> calls_{Transpose(), Transpose(), Transpose()};
  Transpose never_started_;
  Handles handles_ = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL,     MPI_REQUEST_NULL,
                      calls_[2].init(), MPI_REQUEST_NULL, never_started_.init()};
  std::array<MPI_Status, kCount> statuses_{};
};

TEST_F(Requests, CompleteTogether) {
  for (const auto& complete : kWaysToCompleteAll) {
    start_all();
    complete(handles_, statuses_.data());
    check_all(statuses_[kReceive]);
  }
}

TEST_F(Requests, CompleteOnceEachInAnyOrder) {
  for (const Way& complete : kWaysToCompleteSome) {
    start_all();
    std::array<int, kCount> completions{};
    MPI_Status of_receive{};
    for (std::vector<int> done; done != std::vector<int>{MPI_UNDEFINED};
         done = complete(handles_, statuses_.data())) {
      for (std::size_t i = 0; i < done.size(); ++i) {
        ++completions.at(done[i]);
        if (done[i] == kReceive) of_receive = statuses_[i];
      }
    }
    EXPECT_EQ(completions, (std::array{1, 1, 1, 1, 1, 0, 0}));
    check_all(of_receive);
  }
}

TEST_F(Requests, AStatusShowsTheResultAndKeepsTheRequest) {
  start_all();
  for (int done = 0; done == 0;) MPI_Request_get_status(handles_[0], &done, MPI_STATUS_IGNORE);
  calls_[0].check();
  MPI_Waitall(kCount, handles_.data(), statuses_.data());
  check_all(statuses_[kReceive]);
}

TEST_F(Requests, PersistentOnesStartInAnyOrder) {
  calls_[2].fill(1);
  never_started_.fill(2);
  std::array both = {handles_[rank_ % 2 == 0 ? 4 : 6], handles_[rank_ % 2 == 0 ? 6 : 4]};
  MPI_Startall(2, both.data());
  MPI_Waitall(2, both.data(), MPI_STATUSES_IGNORE);
  calls_[2].check();
  never_started_.check();
}

// MPICH's MPI_Testall fails on such a request.
TEST_F(Requests, AreAwaitedBesideAPersistentCollectiveOfMpis) {
  int sum = 0;
  std::array<MPI_Request, 2> both = {handles_[4], MPI_REQUEST_NULL};
  PERSISTENT(Allreduce)
  (&round_, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &both[1]);
  for (round_ = 1; round_ <= 30; ++round_) {
    calls_[2].fill(round_);
    MPI_Startall(2, both.data());
    std::array<int, 2> indices{};
    if (round_ % 3 == 0) MPI_Waitany(2, both.data(), indices.data(), statuses_.data());
    if (int done = 0; round_ % 3 == 1)
      MPI_Waitsome(2, both.data(), &done, indices.data(), statuses_.data());
    MPI_Waitall(2, both.data(), round_ % 2 == 0 ? statuses_.data() : MPI_STATUSES_IGNORE);
    calls_[2].check();
    EXPECT_EQ(sum, round_ * size_);
  }
  MPI_Request_free(&both[1]);
}

TEST_F(Requests, OutliveTheirTypeAndCommunicator) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  Transpose call(copy);
  MPI_Request request = call.start(1);
  call.free_type();
  MPI_Comm_free(&copy);
  const Transpose reuses_the_handle;
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  call.check();
}

TEST_F(Requests, RunNoCallbackOfTheirType) {
  static int calls = 0;
  const auto on_copy = [](MPI_Datatype, int, void*, void*, void*, int* copied) {
    *copied = ++calls;
    return MPI_SUCCESS;
  };
  const auto on_delete = [](MPI_Datatype, int, void*, void*) { return ++calls, MPI_SUCCESS; };
  int key = MPI_KEYVAL_INVALID;
  MPI_Type_create_keyval(on_copy, on_delete, &key, nullptr);
  MPI_Type_set_attr(calls_[0].type(), key, nullptr);
  start_all();
  MPI_Waitall(kCount, handles_.data(), statuses_.data());
  check_all(statuses_[kReceive]);
  EXPECT_EQ(calls, 0);
}

TEST_F(Requests, LeaveTheErrorFieldOfASingleStatusAlone) {
  constexpr int kMark = 4242;
  for (const int way : {0, 1, 2}) {
    MPI_Request request = calls_[0].start(way);
    MPI_Status status{};
    status.MPI_ERROR = kMark;
    int result = 0;
    if (way == 0) MPI_Wait(&request, &status);
    if (way == 1) MPI_Waitany(1, &request, &result, &status);
    while (way == 2 && result == 0) MPI_Test(&request, &result, &status);
    EXPECT_EQ(status.MPI_ERROR, kMark);
    EXPECT_EQ(status.MPI_TAG, MPI_ANY_TAG);
  }
}

// Each rank starts only after its predecessor has, on a communicator that has carried nothing yet.
// Then it blocks in MPI until its successor's request is complete.
TEST_F(Requests, NeitherWaitToStartNorNeedTheirRankToEnd) {
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank_, &part);
  const int previous = rank_ > 0 ? rank_ - 1 : MPI_PROC_NULL;
  const int next = rank_ + 1 < size_ ? rank_ + 1 : MPI_PROC_NULL;
  Transpose call(part);
  MPI_Recv(nullptr, 0, MPI_INT, previous, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Request request = call.start(1);
  MPI_Send(nullptr, 0, MPI_INT, next, 1, MPI_COMM_WORLD);
  MPI_Recv(nullptr, 0, MPI_INT, next, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Send(nullptr, 0, MPI_INT, previous, 2, MPI_COMM_WORLD);
  call.check();
  MPI_Comm_free(&part);
}

TEST(ManyRequests, AreInProgressAcrossABlockingCall) {
  std::vector<Transpose> calls(200);
  std::vector<MPI_Request> handles(calls.size());
  for (std::size_t i = 0; i < calls.size(); ++i) handles[i] = calls[i].start(static_cast<int>(i));
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> ranks(size_of(MPI_COMM_WORLD));
  MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD);
  EXPECT_EQ(ranks.back(), std::ssize(ranks) - 1);
  for (std::size_t i = calls.size(); i-- > 0;) {
    MPI_Wait(&handles[i], MPI_STATUS_IGNORE);
    calls[i].check();
  }
}

// Between rank 0 and `partner`. With a pass over all steps for each call, this takes minutes.
void start_in_opposite_orders(int count, int partner, bool at_once) {
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Comm pair = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank == 0 || rank == partner ? 0 : MPI_UNDEFINED, 0, &pair);
  if (pair != MPI_COMM_NULL) {
    std::vector<int> mine(count);
    std::vector<std::array<int, 2>> both(count);
    std::vector<MPI_Request> handles(count);
    for (int i = 0; i < count; ++i) {
      mine[i] = i + rank;
      PERSISTENT(Allgather)
      (&mine[i], 1, MPI_INT, &both[i], 1, MPI_INT, pair, MPI_INFO_NULL,
       &handles[rank == 0 ? i : count - 1 - i]);
    }
    if (at_once) MPI_Startall(count, handles.data());
    for (int i = 0; i < count && !at_once; ++i) MPI_Start(&handles[i]);
    MPI_Waitall(count, handles.data(), MPI_STATUSES_IGNORE);
    for (int i = 0; i < count; ++i) EXPECT_EQ(both[i], (std::array{i, i + partner}));
    for (MPI_Request& handle : handles) MPI_Request_free(&handle);
    MPI_Comm_free(&pair);
  }
  MPI_Request barrier = MPI_REQUEST_NULL;
  MPI_Ibarrier(MPI_COMM_WORLD, &barrier);
  for (int done = 0; done == 0; usleep(1000)) MPI_Test(&barrier, &done, MPI_STATUS_IGNORE);
}

TEST(OppositeOrders, OfManyStartsTakeNoMinutes) {
  start_in_opposite_orders(20000, 3, false);  // On the same node.
  start_in_opposite_orders(2000, 1, true);
}

// Otherwise completing them one by one takes quadratic time. The array's rest is unreadable here.
TEST(ManyRequests, AreReadNoFurtherThanTheFirstThatHasEnded) {
  const std::size_t page = getpagesize();
  auto* const pages = static_cast<char*>(
      mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mprotect(pages + page, page, PROT_NONE), 0);
  MPI_Request* const handles = reinterpret_cast<MPI_Request*>(pages + page) - 1;
  Transpose call;
  *handles = call.start(1);
  for (int done = 0; done == 0;) MPI_Request_get_status(*handles, &done, MPI_STATUS_IGNORE);
  int index = -1;
  MPI_Waitany(100, handles, &index, MPI_STATUS_IGNORE);
  EXPECT_EQ(index, 0);
  call.check();
}

}  // namespace
