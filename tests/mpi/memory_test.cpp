// What carried calls take of a rank's memory, and what they keep.

#include <gtest/gtest.h>
#include <malloc.h>

#include <array>
#include <functional>

#include "compare.hpp"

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

}  // namespace
