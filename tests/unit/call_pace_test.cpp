#include "runtime/call_pace.hpp"

#include <gtest/gtest.h>

namespace landfall {
namespace {

using namespace std::chrono_literals;

struct Pace : testing::Test {
  /// Returns from a call that leaves a step unfinished, and makes the next after `gap`.
  void call_after(Duration gap, bool waits = false, int times = 1) {
    for (; times > 0; --times) {
      pace.on_leave(now, true);
      pace.on_return(now += gap, waits);
    }
  }

  CallPace pace;
  Time now = Time{} + 1h;
};

TEST_F(Pace, AProgramThatKeepsCallingIsTrustedForAShortWhile) {
  call_after(1ms, false, 7);
  EXPECT_FALSE(pace.keeps_calling());
  call_after(1ms);
  pace.on_leave(now, true);
  EXPECT_EQ(pace.trusted_until(), now + CallPace::kSafetyNet);
}

TEST_F(Pace, OneLongGapEndsTheTrust) {
  call_after(1ms, false, 20);
  call_after(4ms);
  pace.on_leave(now, true);
  EXPECT_LT(pace.trusted_until(), now);
}

TEST_F(Pace, AProgramThatComputesAndThenWaitsNeedsTheThread) {
  call_after(1ms, true, 20);
  EXPECT_FALSE(pace.keeps_calling());
  call_after(10us, true, 8);
  EXPECT_TRUE(pace.keeps_calling());
}

TEST_F(Pace, TheThreadNapsOnlyBesideLongGaps) {
  call_after(1ms, true);
  pace.on_leave(now, true);
  EXPECT_EQ(pace.nap(now + 2ms), 0ms);
  EXPECT_EQ(pace.nap(now + 1s), 1ms);
  call_after(3ms);
  EXPECT_EQ(pace.nap(now), 750us);
}

TEST_F(Pace, CallsThatMakeNoPassDoNotPutTheThreadOff) {
  call_after(1ms, false, 8);
  pace.on_leave(now, true);
  pace.on_leave(now + 3ms, true);
  EXPECT_EQ(pace.trusted_until(), now + CallPace::kSafetyNet);
}

}  // namespace
}  // namespace landfall
