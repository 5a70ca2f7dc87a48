#include <gtest/gtest.h>

#include "transport/udp/port_share.hpp"

namespace landfall {
namespace {

constexpr std::uint64_t kMib = 1 << 20;

class Port : public testing::Test {
 protected:
  /// A MiB arrives on a busy link, of which those shares were dropped before or are marked.
  void take(double dropped, double marked = 0) {
    port_.on_marked(static_cast<std::uint64_t>(marked * kMib));
    port_.add({kMib, static_cast<std::uint64_t>(dropped * kMib), kMib});
  }
  bool exceeds(std::uint64_t queue) const { return port_.room() == 0 || port_.room() > queue; }

  PortRoom port_{};
};

TEST_F(Port, OneCutOfTheLinkSetsNoLimit) {
  take(1);
  for (int sample = 0; sample < 100; ++sample) {
    ASSERT_EQ(port_.room(), 0);
    take(0);
  }
}

TEST_F(Port, TheRoomStaysNearAQueueThatOverflowsAndSeldomPassesIt) {
  for (const std::uint64_t queue : {64 << 10, 128 << 10, 1 << 20}) {
    for (int sample = 0; sample < 500; ++sample) take(exceeds(queue) ? 0.1 : 0);
    int overflows = 0;
    for (int sample = 0; sample < 1000; ++sample) {
      ASSERT_GT(port_.room(), queue / 2);
      overflows += exceeds(queue) ? 1 : 0;
      take(exceeds(queue) ? 0.1 : 0);
    }
    EXPECT_LT(overflows, 50) << "behind " << queue << " bytes";
  }
}

TEST_F(Port, TheLimitEndsAfterTheOverflowsHave) {
  take(0.1);
  take(0.1);
  ASSERT_NE(port_.room(), 0);
  for (int sample = 0; sample < 200; ++sample) take(0);
  EXPECT_EQ(port_.room(), 0);
}

TEST_F(Port, LossThatNoLimitPreventsLiftsIt) {
  for (int sample = 0; sample < 50; ++sample) take(0.05);
  for (int sample = 0; sample < 1000; ++sample) {
    ASSERT_EQ(port_.room(), 0);
    take(0.05);
  }
}

TEST_F(Port, MarksKeepTheRoomNearTheirThresholdWithoutALoss) {
  constexpr std::uint64_t kThreshold = 80 << 10;
  for (int sample = 0; sample < 1000; ++sample) {
    take(0, exceeds(kThreshold) ? 0.5 : 0);
    if (sample < 20) continue;
    ASSERT_GT(port_.room(), kThreshold * 3 / 4);
    ASSERT_LT(port_.room(), kThreshold * 9 / 8);
  }
}

TEST(PortShare, OnlyLossesInARowAreDropsWhileThereIsNoLimit) {
  PortShare share;
  EXPECT_FALSE(share.is_drop(10));
  EXPECT_FALSE(share.is_drop(12));
  EXPECT_TRUE(share.is_drop(13));
  share.set(9000);
  EXPECT_TRUE(share.is_drop(20));
}

TEST(PortShare, BelowATrainItPausesForAsLongAsTheQueueSays) {
  PortShare share;
  const Time now = Time{} + std::chrono::hours(1);
  for (int sample = 0; sample < 100; ++sample) share.on_queueing(std::chrono::milliseconds(1));
  share.set(3000);
  share.on_train(9000, 9000);
  EXPECT_EQ(share.next_train_at(9000), kNever);
  share.on_delivery(9000, now);
  EXPECT_NEAR((share.next_train_at(0) - now) / std::chrono::microseconds(1), 2000, 10);
}

TEST(PortShare, SmallPutsThatAreAlwaysInFlightHoldUpNoTrain) {
  PortShare share;
  const Time now = Time{} + std::chrono::hours(1);
  share.on_queueing(std::chrono::milliseconds(1));
  share.set(3000);
  share.on_train(9000, 9000);
  share.on_delivery(9000, now);
  const Time free_at = share.next_train_at(800);
  ASSERT_NE(free_at, kNever);
  share.on_delivery(800, free_at);
  EXPECT_EQ(share.next_train_at(800), free_at);
}

TEST(Feedback, CarriesAShareToWithinASixteenthBesideTheStandingCredit) {
  Feedback feedback;
  feedback.set_limits(kMostStanding, 0);
  EXPECT_EQ(feedback.port_share(), 0);
  for (std::uint64_t share = 200; share < 8'000'000; share += share / 7) {
    feedback.set_limits(kMostStanding, share);
    EXPECT_EQ(feedback.standing(), kMostStanding);
    EXPECT_LE(feedback.port_share(), share);
    EXPECT_GT(feedback.port_share(), share - share / 16 - 1);
  }
}

}  // namespace
}  // namespace landfall
