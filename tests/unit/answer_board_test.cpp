#include "bootstrap/answer_board.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <future>

#include "base/clock.hpp"
#include "base/fd.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

TEST(AnswerBoard, HoldsErrorsUntilASecondAfterThePausedLaunchersLease) {
  const Fd file(::memfd_create("board", MFD_CLOEXEC));
  AnswerBoard board(file.get());
  const Duration lease = time_since_boot() + 300ms;
  board.renew_lease(lease, true);
  auto error = std::async(std::launch::async, [&] {
    board.await_leave_for_error();
    return time_since_boot();
  });
  EXPECT_EQ(error.wait_for(60s), std::future_status::ready);
  board.renew_lease(time_since_boot() + 1h, false);
  EXPECT_GE(error.get(), lease + 1s);
}

}  // namespace
}  // namespace landfall
