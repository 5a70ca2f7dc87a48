#include <gtest/gtest.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <fstream>

#include "base/program_threads.hpp"
#include "forms.hpp"

namespace {

std::array<int, 2> ends;
std::atomic<pid_t> poller = 0;

void* await_input(void* /*handle*/) {
  pollfd input{ends[0], POLLIN, 0};
  poller = gettid();
  poll(&input, 1, -1);
  return nullptr;
}

bool poller_sleeps() {
  long call = -1;
  return std::ifstream("/proc/self/task/" + std::to_string(poller) + "/syscall") >> call &&
         call >= 0;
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
  while (!poller_sleeps()) usleep(1000);
  EXPECT_FALSE(landfall::parked_threads({gettid()}).has_value());
  close(ends[1]);
  pthread_join(thread, nullptr);
}

}  // namespace
