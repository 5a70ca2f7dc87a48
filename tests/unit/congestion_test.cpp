#include "transport/udp/congestion.hpp"

#include <gtest/gtest.h>

#include "transport/udp/transit.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

/// Fills the window, and has all of it acknowledged after `queueing`.
void run_round(CongestionWindow& window, Duration queueing, bool is_distance = false) {
  const auto size = static_cast<std::int64_t>(window.size());
  window.count(size);
  EXPECT_FALSE(window.admits(0));
  window.on_queueing(queueing, is_distance);
  window.count(-size);
  window.on_delivery(size);
}

TEST(CongestionWindow, StartsSmallAndDoublesUntilAQueueStands) {
  CongestionWindow window(128 << 10, 4 << 20, milliseconds(10));
  run_round(window, milliseconds(1));
  run_round(window, milliseconds(1));
  EXPECT_EQ(window.size(), 512 << 10);
  run_round(window, milliseconds(30));
  EXPECT_EQ(window.size(), 384 << 10);
  run_round(window, milliseconds(1));
  EXPECT_EQ(window.size(), 432 << 10);
}

TEST(CongestionWindow, FallsAtOnceWhenSecondsOfDataQueueWithinARound) {
  CongestionWindow window(1 << 20, 1 << 20, milliseconds(100));
  for (const int delay : {0, 1500, 2000, 2500, 0, 1500, 2000, 2500})
    window.on_queueing(milliseconds(delay), false);
  EXPECT_EQ(window.size(), 1 << 20) << "One slow path among others is not the uplink's queue.";
  for (int delay = 3000; delay < 9000; delay += 500) window.on_queueing(milliseconds(delay), false);
  EXPECT_EQ(window.size(), (1 << 20) / 10);
}

TEST(CongestionWindow, PassesItsAmpleSizeOnlyOnALongPath) {
  CongestionWindow window(128 << 10, 1 << 20, milliseconds(10));
  for (int round = 0; round < 20; ++round) run_round(window, {});
  EXPECT_EQ(window.size(), 1 << 20);
  for (int round = 0; round < 10; ++round) run_round(window, {}, true);
  EXPECT_GT(window.size(), 3 << 20);
  for (int round = 0; round < 20; ++round) run_round(window, {});
  EXPECT_EQ(window.size(), 1 << 20);
}

TEST(CongestionWindow, KeepsToItsShareWhileTheLinkIsTheLimit) {
  CongestionWindow window(1 << 20, 1 << 20, milliseconds(60), 256 << 10);
  for (int round = 0; round < 20; ++round) run_round(window, milliseconds(10));
  EXPECT_TRUE(window.is_link_bound());
  EXPECT_EQ(window.size(), 256 << 10);
  for (int round = 0; round < 20; ++round) run_round(window, {});
  EXPECT_FALSE(window.is_link_bound());
  EXPECT_EQ(window.size(), 1 << 20);
}

TEST(CongestionWindow, OneConnectionGetsNoMoreThanStaysFree) {
  CongestionWindow window(128 << 10, 4 << 20, milliseconds(10));
  window.count(64 << 10);
  EXPECT_FALSE(window.admits(64 << 10));
  EXPECT_TRUE(window.admits(0));
}

/// The estimate after draining 10,000 bytes a millisecond, which come in runs of `run_bytes`.
std::uint64_t estimate_transit(std::uint64_t run_bytes, Duration usual_round_trip) {
  Transit transit(200'000);
  for (std::uint64_t bytes = 0; bytes < 200'000; bytes += run_bytes) {
    transit.on_receive(run_bytes);
    transit.on_empty_socket();
  }
  return transit.estimate(Time{} + milliseconds(20), milliseconds(1), usual_round_trip);
}

TEST(Transit, CountsAQueueOnlyWhileTheSocketKeepsEmptying) {
  EXPECT_EQ(estimate_transit(10'000, milliseconds(30)), 300'000);
  EXPECT_EQ(estimate_transit(100'000, milliseconds(30)), 10'000);
  EXPECT_EQ(estimate_transit(10'000, milliseconds(200)), 400'000) << "twice the buffer at most";
}

}  // namespace
}  // namespace landfall::test
