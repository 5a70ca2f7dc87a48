#include "transport/udp/arrival_clock.hpp"

#include <gtest/gtest.h>

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart(100s);
constexpr Duration kWall = 1'000'000s;

TEST(ArrivalClock, DatesArrivalsOnBothSidesOfAStep) {
  for (const Duration step : {0s, 1s, -1s, 3600s, -3600s}) {
    ArrivalClock clock(kStart, kWall);
    clock.set(kStart + 300ms, kWall + 300ms + step);
    EXPECT_EQ(clock.date(kWall + 100ms), kStart + 100ms);
    EXPECT_EQ(clock.date(kWall + 200ms + step), kStart + 200ms);
  }
}

TEST(ArrivalClock, DatesNothingEarlyIfTheStepIsShorterThanTheWait) {
  for (const Duration step : {10ms, -10ms}) {
    ArrivalClock clock(kStart, kWall);
    clock.set(kStart + 300ms, kWall + 300ms + step);
    EXPECT_GE(clock.date(kWall + 100ms), kStart + 100ms);
    EXPECT_GE(clock.date(kWall + 200ms + step), kStart + 200ms);
    clock.on_empty_socket();
    clock.set(kStart + 500ms, kWall + 500ms + step);
    EXPECT_EQ(clock.date(kWall + 400ms + step), kStart + 400ms);
  }
}

}  // namespace
}  // namespace landfall
