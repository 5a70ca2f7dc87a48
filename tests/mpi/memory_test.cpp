// What carried calls take of a rank's memory, and what they keep.

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <vector>

#include "compare.hpp"

#ifdef MPICH
thread_local std::vector<MPI_Datatype> committed;

extern "C" [[gnu::visibility("default")]] int PMPI_Type_commit(MPI_Datatype* type) {
  committed.push_back(*type);
  return reinterpret_cast<decltype(&PMPI_Type_commit)>(mpis_own("PMPI_Type_commit"))(type);
}
#endif

namespace {

double bytes_kept_by_each(const std::function<void()>& call) {
  constexpr int kCalls = 3000;
  const auto held_after_calls = [&] {
    for (int i = 0; i < kCalls; ++i) call();
    return static_cast<double>(mallinfo2().uordblks);
  };
  const double before = held_after_calls();
  return (held_after_calls() - before) / kCalls;
}

TEST(Memory, IsNotKeptForCallsThatAreOver) {
  std::array<int, 2> send{};
  std::array<int, 2> receive{};
  const auto alltoall = [&](Form form, int room, MPI_Comm communicator) {
    COLLECTIVE(Alltoall, alltoall)
    (form, send.data(), 1, MPI_INT, receive.data(), room, MPI_INT, communicator);
  };
  const auto on_a_copy = [&] {
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_SELF, &copy);
    alltoall(Form::blocking, 1, copy);
    MPI_Comm_free(&copy);
  };
  EXPECT_LT(bytes_kept_by_each([&] { alltoall(Form::blocking, 2, MPI_COMM_SELF); }), 16);
  EXPECT_LT(bytes_kept_by_each([&] { alltoall(Form::persistent, 1, MPI_COMM_SELF); }), 16);
  EXPECT_LT(bytes_kept_by_each(on_a_copy), 16);
}

#ifdef MPICH
// It leaks for each type that is committed, though only in some launches.
TEST(Memory, NoTypeIsCommittedForAStartedCall) {
  MPI_Datatype gaps = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 2, MPI_INT, &gaps);
  MPI_Type_commit(&gaps);
  std::array<int, 3> send{};
  std::array<int, 3> receive{};
  committed.clear();
  COLLECTIVE(Alltoall, alltoall)
  (Form::non_blocking, send.data(), 1, gaps, receive.data(), 1, gaps, MPI_COMM_SELF);
  EXPECT_EQ(std::ranges::count(committed, gaps), std::ssize(committed));
  MPI_Type_free(&gaps);
}
#endif

constexpr int kSide = 1024;

/// A rank's rows of a square matrix, with a type for the tile that each rank gets.
struct Rows {
  explicit Rows(int order) {
    for (int tile = 0; tile < ranks; ++tile) {
      const auto in_order = [&](int slow, int fast) {
        return order == MPI_ORDER_C ? std::array{slow, fast} : std::array{fast, slow};
      };
      MPI_Type_create_subarray(2, in_order(kSide, ranks * kSide).data(),
                               in_order(kSide, kSide).data(), in_order(0, tile * kSide).data(),
                               order, MPI_INT, &tiles[tile]);
      MPI_Type_commit(&tiles[tile]);
    }
    std::iota(values.begin(), values.end(), rank * std::ssize(values));
  }

  void receive(const void* send, const MPI_Datatype* types) {
    const std::vector<int> ones(ranks, 1);
    const std::vector<int> zeroes(ranks);
    MPI_Alltoallw(send, ones.data(), zeroes.data(), types, values.data(), ones.data(),
                  zeroes.data(), tiles.data(), MPI_COMM_WORLD);
  }

  int wrong_after_exchange() const {
    const int size = static_cast<int>(values.size());
    int wrong = 0;
    for (int i = 0; i < size; ++i) {
      const int source = i / kSide % ranks;
      wrong += values[i] != source * size + i + (rank - source) * kSide ? 1 : 0;
    }
    return wrong;
  }

  int rank = rank_in(MPI_COMM_WORLD);
  int ranks = size_of(MPI_COMM_WORLD);
  std::vector<MPI_Datatype> tiles = std::vector<MPI_Datatype>(ranks);
  std::vector<int> values = std::vector<int>(std::size_t{kSide} * kSide * ranks);
};

long peak_kib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

// The peak also has the pages that a rank has read of its neighbour's copy.
TEST(Memory, ALargeTransposeCopiesOnlyAPartAtATime) {
  Rows send(MPI_ORDER_C);
  Rows receive(MPI_ORDER_FORTRAN);
  const long buffer_kib = static_cast<long>(send.values.size() * sizeof(int) >> 10);
  const long before = peak_kib();
  receive.receive(send.values.data(), send.tiles.data());
  send.receive(MPI_IN_PLACE, nullptr);
  EXPECT_LT(peak_kib() - before, buffer_kib / 2);
  EXPECT_EQ(receive.wrong_after_exchange(), 0);
  EXPECT_EQ(send.wrong_after_exchange(), 0);
}

}  // namespace
