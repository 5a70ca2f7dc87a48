#include "transport/udp/bottleneck.hpp"

#include <gtest/gtest.h>

namespace landfall {
namespace {

constexpr std::uint64_t kWindow = 1000;

TEST(Bottleneck, ASlowTargetHoldsUpNoOther) {
  Bottleneck link(kWindow, kWindow, kWindow);
  link.on_send(1, kWindow / 2, true);
  EXPECT_TRUE(link.on_send(2, kWindow / 2, true));
  EXPECT_FALSE(link.admits(true));
  link.on_arrival(2);
  EXPECT_EQ(link.window.in_flight(), 0U);
  link.on_arrival(1);
  EXPECT_EQ(link.window.in_flight(), 0U);
}

TEST(Bottleneck, OneBurstToAnOpenTargetPassesThoseToLateOnes) {
  Bottleneck link(kWindow, kWindow, kWindow);
  link.on_send(1, kWindow, false);
  EXPECT_FALSE(link.admits(false));
  EXPECT_TRUE(link.admits(true));
  EXPECT_TRUE(link.on_send(2, 1, true));
  EXPECT_FALSE(link.admits(true));
  link.on_arrival(2);
  EXPECT_TRUE(link.admits(false));
}

}  // namespace
}  // namespace landfall
