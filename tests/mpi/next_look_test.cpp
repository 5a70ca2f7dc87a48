#include "../../bindings/mpi/next_look.hpp"

#include <gtest/gtest.h>

#include <set>

namespace {

using namespace std::chrono_literals;

// A deadlock is found only between looks.
TEST(NextLook, IsTheSameForRanksThatCameAtDifferentTimes) {
  std::set<std::chrono::nanoseconds> looks;
  for (auto began = 0s; began < 24s; ++began) {
    for (std::chrono::nanoseconds now = began + 500ms; now < 110s;) {
      if (now > 50s) looks.insert(now);
      now = landfall::mpi::next_look(began, now, 24s);
    }
  }
  EXPECT_EQ(looks, (std::set<std::chrono::nanoseconds>{72s, 96s}));
}

}  // namespace
