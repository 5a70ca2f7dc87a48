#include "collective/lane_choice.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

#include "shm/job_map.hpp"

namespace landfall {
namespace {

void expect_even_shares_and_few_connections(int lanes, int peers, int ranks) {
  const LaneChoice choice(lanes, peers, ranks);
  std::vector<int> shares(lanes);
  std::set<std::pair<int, int>> connections;
  for (int peer = 0; peer < peers; ++peer) {
    for (int local = 0; local < ranks; ++local) {
      ++shares.at(choice.lane(peer, local));
      connections.emplace(peer, choice.lane(peer, local));
    }
  }
  const auto [least, most] = std::ranges::minmax(shares);
  EXPECT_LE(most - least, 1) << lanes << " lanes, " << peers << " peers, " << ranks << " ranks";
  EXPECT_LT(std::ssize(connections), peers + lanes);
}

TEST(LaneChoice, DealsEvenlyOverFewConnections) {
  for (int lanes = 1; lanes <= kMaxLanes; ++lanes) {
    for (const int peers : {5, 7, 15, 17, 63, 255}) {
      for (const int ranks : {1, 5, 16, 128})
        expect_even_shares_and_few_connections(lanes, peers, ranks);
    }
  }
}

TEST(LaneChoice, KeepsToTheRanksOwnLaneWithFewPeers) {
  const LaneChoice choice(8, LaneChoice::kFewPeers, 16);
  for (int peer = 0; peer < LaneChoice::kFewPeers; ++peer) EXPECT_EQ(choice.lane(peer, 13), 5);
}

TEST(LaneChoice, SpreadsTheFewPeersOfASparseExchangeOverAllLanes) {
  constexpr std::uint64_t kBytes = 1 << 20;
  for (const int lanes : {2, 3, 16}) {
    const LaneChoice choice(lanes, 63, 48);
    for (int active = 1; active <= std::max(lanes, LaneChoice::kFewPeers); ++active) {
      std::vector<int> shares(lanes);
      // Dealt by their rounds, these would all fall to one lane.
      for (int peer = 0; peer < active; ++peer) {
        for (int local = 0; local < 48; ++local)
          ++shares.at(choice.lane(peer * lanes % 48, local, kBytes, active * kBytes));
      }
      EXPECT_EQ(shares, std::vector(lanes, active * 48 / lanes)) << active << " peers";
    }
  }
}

TEST(LaneChoice, SpreadsAGatherFromOneRankOfEachNode) {
  constexpr std::uint64_t kBytes = 1 << 20;
  const LaneChoice choice(16, 63, 16);
  std::set<int> lanes;
  for (int round = 0; round < 16; ++round) lanes.insert(choice.lane(round, 5, kBytes, kBytes));
  EXPECT_EQ(lanes.size(), 16U);
}

TEST(LaneChoice, DealsEvenAndSmallExchangesByRound) {
  constexpr std::uint64_t kBytes = 1 << 20;
  for (const int peers : {4, 5, 7, 14, 63}) {
    const int rounds = peers | 1;
    const LaneChoice choice(16, rounds, 16);
    for (int round = 0; round < rounds; ++round) {
      for (int local = 0; local < 16; ++local) {
        EXPECT_EQ(choice.lane(round, local, kBytes, peers * kBytes), choice.lane(round, local));
        EXPECT_EQ(choice.lane(round, local, 1024, 1024), choice.lane(round, local));
      }
    }
  }
}

}  // namespace
}  // namespace landfall
