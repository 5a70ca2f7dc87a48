#include "base/spinner.hpp"

#include <gtest/gtest.h>

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time{} + 1h;

/// A yield that lasts 4 ms, and then finds work.
void lose_a_slice(Spinner& spinner, Time at, Time rung_at = {}) {
  spinner.expect_work(at);
  ASSERT_TRUE(spinner.spin(at));
  spinner.on_work(at + 4ms, rung_at);
}

TEST(Spinner, RestsWhenWorkThatRingsNoBellIsLateTwice) {
  Spinner spinner;
  lose_a_slice(spinner, kStart);
  EXPECT_FALSE(spinner.is_resting(kStart + 5ms));
  lose_a_slice(spinner, kStart + 200ms);
  EXPECT_TRUE(spinner.is_resting(kStart + 205ms));
}

TEST(Spinner, GoesOnAfterAccidentsThatLieFarApart) {
  Spinner spinner;
  lose_a_slice(spinner, kStart);
  lose_a_slice(spinner, kStart + 1s);
  EXPECT_FALSE(spinner.is_resting(kStart + 1005ms));
}

TEST(Spinner, GoesOnIfWorkThatRingsNoBellIsSeldomLate) {
  Spinner spinner;
  for (Time at = kStart; at < kStart + 100ms; at += 10ms) {
    lose_a_slice(spinner, at);
    for (int find = 0; find < 20; ++find) {
      ASSERT_TRUE(spinner.spin(at + 5ms));
      spinner.on_work(at + 5ms);
    }
  }
}

TEST(Spinner, GoesOnIfTheWorkCameAtTheEndOfALongYield) {
  Spinner spinner;
  lose_a_slice(spinner, kStart, kStart + 3900us);
  lose_a_slice(spinner, kStart + 10ms, kStart + 13900us);
  EXPECT_FALSE(spinner.is_resting(kStart + 15ms));
}

TEST(Spinner, RestsForAWhileAfterALongWait) {
  Spinner spinner;
  const Time now = Time{} + std::chrono::hours(1);
  spinner.on_wait_ended(now - std::chrono::milliseconds(5), now);
  EXPECT_FALSE(spinner.is_resting(now));
  spinner.on_wait_ended(now - std::chrono::milliseconds(20), now);
  spinner.expect_work(now);
  EXPECT_FALSE(spinner.spin(now));
  EXPECT_FALSE(spinner.is_resting(now + std::chrono::seconds(1)));
}

}  // namespace
}  // namespace landfall
