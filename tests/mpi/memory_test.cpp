// What carried calls take of a rank's memory, and what they keep.

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <numeric>
#include <vector>

#include "compare.hpp"

thread_local std::vector<MPI_Datatype> committed;

extern "C" [[gnu::visibility("default")]] int PMPI_Type_commit(MPI_Datatype* type) {
  committed.push_back(*type);
  return reinterpret_cast<decltype(&PMPI_Type_commit)>(mpis_own("PMPI_Type_commit"))(type);
}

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
// MPICH leaks for each type that is committed, though only in some launches.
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
#else
// For a type that lists its places, that takes longer than the exchange.
TEST(Memory, ATypeIsCopiedOnlyForItsFirstStartedCall) {
  MPI_Datatype gaps = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 2, MPI_INT, &gaps);
  MPI_Type_commit(&gaps);
  committed.clear();
  for (int step = 1; step <= 5; ++step) {
    const std::array send = {step, 0, -step};
    std::array<int, 3> receive{};
    COLLECTIVE(Alltoall, alltoall)
    (Form::non_blocking, send.data(), 1, gaps, receive.data(), 1, gaps, MPI_COMM_SELF);
    EXPECT_EQ(receive, send);
  }
  EXPECT_EQ(committed.size(), 1);
  MPI_Type_free(&gaps);
}
#endif

TEST(Memory, IsNotKeptForTheTypesOfStartedCalls) {
  std::array<int, 3> send{};
  std::array<int, 3> receive{};
  MPI_Datatype gaps = MPI_DATATYPE_NULL;
  const auto with_a_new_type = [&](bool calls) {
    MPI_Type_vector(2, 1, 2, MPI_INT, &gaps);
    MPI_Type_commit(&gaps);
    if (calls) {
      COLLECTIVE(Alltoall, alltoall)
      (Form::non_blocking, send.data(), 1, gaps, receive.data(), 1, gaps, MPI_COMM_SELF);
    }
    MPI_Type_free(&gaps);
    committed.clear();
  };
  const double by_mpi = bytes_kept_by_each([&] { with_a_new_type(false); });
  EXPECT_LT(bytes_kept_by_each([&] { with_a_new_type(true); }), by_mpi + 16);
}

constexpr int kSide = 1024;

/// A rank's rows of a square matrix, with a type for the tile that each rank gets.
struct Rows {
  explicit Rows(int order, [[maybe_unused]] bool has_large_counts = false) {
    for (int tile = 0; tile < ranks; ++tile) {
      const auto in_order = [&](int slow, int fast) {
        return order == MPI_ORDER_C ? std::array{slow, fast} : std::array{fast, slow};
      };
      MPI_Type_create_subarray(2, in_order(kSide, ranks * kSide).data(),
                               in_order(kSide, kSide).data(), in_order(0, tile * kSide).data(),
                               order, MPI_INT, &tiles[tile]);
#if MPI_VERSION >= 4
      if (has_large_counts) {
        const auto large = [&](int slow, int fast) {
          return std::array<MPI_Count, 2>{in_order(slow, fast)[0], in_order(slow, fast)[1]};
        };
        MPI_Type_free(&tiles[tile]);
        MPI_Type_create_subarray_c(2, large(kSide, ranks * kSide).data(),
                                   large(kSide, kSide).data(), large(0, tile * kSide).data(), order,
                                   MPI_INT, &tiles[tile]);
      }
#endif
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

#if MPI_VERSION >= 4
TEST(LargeCounts, TypesAreSplitLikeOthers) {
  Rows send(MPI_ORDER_C, true);
  Rows receive(MPI_ORDER_FORTRAN, true);
  Rows by_vectors(MPI_ORDER_C);
  MPI_Datatype row = MPI_DATATYPE_NULL;
  MPI_Type_contiguous_c(kSide / 2, MPI_INT, &row);
  std::array<MPI_Datatype, 2> vectors{};
  MPI_Type_vector_c(kSide, 2, MPI_Count{2} * send.ranks, row, vectors.data());
  MPI_Type_create_hvector_c(kSide, 2, MPI_Count{kSide} * send.ranks * sizeof(int), row,
                            &vectors[1]);
  for (MPI_Datatype& type : vectors) {
    MPI_Type_create_resized_c(type, 0, kSide * sizeof(int), &type);
    MPI_Type_commit(&type);
  }
  const long buffer_kib = static_cast<long>(send.values.size() * sizeof(int) >> 10);
  const long before = peak_kib();
  receive.receive(send.values.data(), send.tiles.data());
  MPI_Alltoall(send.values.data(), 1, vectors[0], by_vectors.values.data(), 1, vectors[1],
               MPI_COMM_WORLD);
  EXPECT_LT(peak_kib() - before, buffer_kib / 2);
  EXPECT_EQ(receive.wrong_after_exchange(), 0);
  EXPECT_EQ(by_vectors.wrong_after_exchange(), 0);
}
#endif

long resident_kib() {
  long pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * (getpagesize() >> 10);
}

TEST(LargeCopies, AreNotMadeForRoomToSpare) {
  constexpr int kSent = 1 << 20;
  constexpr int kRoom = kSent + 5;
  const int rank = rank_in(MPI_COMM_WORLD);
  const int ranks = size_of(MPI_COMM_WORLD);
  const std::vector<int> send(std::size_t{kSent} * ranks, rank);
  std::vector<int> receive(std::size_t{kRoom} * ranks);
  for (const Form form : {Form::blocking, Form::non_blocking}) {
    std::ranges::fill(receive, -1);
    const long before = peak_kib();
    COLLECTIVE(Alltoall, alltoall)
    (form, send.data(), kSent, MPI_INT, receive.data(), kRoom, MPI_INT, MPI_COMM_WORLD);
    EXPECT_LT(peak_kib() - before, static_cast<long>(send.size() * sizeof(int) >> 10) / 2);
    int wrong = 0;
    for (int i = 0; i < kRoom * ranks; ++i)
      wrong += receive[i] != (i % kRoom < kSent ? i / kRoom : -1) ? 1 : 0;
    EXPECT_EQ(wrong, 0);
  }
}

TEST(LargeCopies, AreKeptOnlyForACallThatRepeats) {
  constexpr int kBytes = 48 << 20;
  std::vector<char> values(kBytes, 1);
  const auto kib_after = [&](int bytes) {
    COLLECTIVE(Alltoall, alltoall)
    (Form::non_blocking, MPI_IN_PLACE, 0, MPI_CHAR, values.data(), bytes, MPI_CHAR, MPI_COMM_SELF);
    return resident_kib();
  };
  const long before = kib_after(1);
  EXPECT_LT(kib_after(kBytes) - before, 8 << 10);
  EXPECT_GT(kib_after(kBytes) - before, 40 << 10);
}

}  // namespace
