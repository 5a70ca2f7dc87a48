#include <gtest/gtest.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <array>

#include "base/program_threads.hpp"
#include "forms.hpp"

namespace {

std::array<int, 2> ends;

void* await_input(void* /*handle*/) {
  pollfd input{ends[0], POLLIN, 0};
  poll(&input, 1, -1);
  return nullptr;
}

// Open MPI's handles are addresses of its data.
TEST(OwnThread, IsNotTakenForMpisByItsArgument) {
  int is_initialized = 0;
  MPI_Initialized(&is_initialized);
  void* data = mpis_own("MPI_F_STATUS_IGNORE");
  pthread_t thread{};
  ASSERT_NE(data, nullptr);
  ASSERT_EQ(pipe(ends.data()), 0);
  ASSERT_EQ(pthread_create(&thread, nullptr, await_input, data), 0);
  while (!landfall::sleeping_threads({gettid()})) usleep(1000);
  EXPECT_FALSE(landfall::parked_threads({gettid()}).has_value());
  close(ends[1]);
  pthread_join(thread, nullptr);
}

}  // namespace
