#include "api/slab_pace.hpp"

#include <gtest/gtest.h>

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// The slabs after which a part leaves, of 16 for 6 targets.
std::vector<std::uint32_t> sending_slabs(std::uint64_t block_bytes, Duration slab_time,
                                         Driver driver = Driver::ranks) {
  SlabPace pace(6 * block_bytes, 6, driver);
  Time now = Time{} + 1h;
  pace.begin_step(now);
  std::vector<std::uint32_t> slabs;
  for (std::uint32_t done = 1; done < 16; ++done) {
    if (pace.advance({done, 16}, now += slab_time)) slabs.push_back(pace.sent().done);
  }
  return slabs;
}

TEST(SlabPace, SmallSlabsWaitUntilTheyFillTheirSends) {
  EXPECT_EQ(sending_slabs(512 << 10, 10us).size(), 15);
  EXPECT_EQ(sending_slabs(128 << 10, 10us), (std::vector<std::uint32_t>{4, 8, 12}));
  EXPECT_TRUE(sending_slabs(8 << 10, 10us).empty());
}

TEST(SlabPace, LanesGetAtMostOnePartAMillisecond) {
  EXPECT_EQ(sending_slabs(512 << 10, 200us, Driver::lanes),
            (std::vector<std::uint32_t>{5, 10, 15}));
}

TEST(SlabPace, RareSendsMayBeSmall) {
  EXPECT_EQ(sending_slabs(8 << 10, 300us), (std::vector<std::uint32_t>{6, 12}));
}

}  // namespace
}  // namespace landfall
