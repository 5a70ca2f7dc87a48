#include <gtest/gtest.h>

#include <functional>
#include <numeric>

#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {
namespace {

TEST(Coordinators, OutliveTheLossOfAnyQuarterInARow) {
  for (int launchers = 7; launchers <= 300; ++launchers) {
    const Succession succession = AttemptRules{.places = launchers}.succession();
    for (int first = 0; first < launchers; ++first) {
      int left = 0;
      for (int each = launchers / 4; each < launchers; ++each)
        left += succession.is_standing((first + each) % launchers) ? 1 : 0;
      ASSERT_GE(left, 2) << launchers << " launchers, from " << first;
    }
  }
}

TEST(Coordinators, NeverHoldBothCopiesOfAPiece) {
  for (int places = 4; places <= 100; ++places) {
    std::vector<int> nodes(places);
    std::iota(nodes.begin(), nodes.end(), 0);
    const std::vector<int> keepers = choose_keepers(nodes, std::vector<Site>(places));
    // Of seven nodes, only three neighbours share no piece, and one rack would take them all.
    for (int spares = places == 7 ? 1 : std::max(0, 7 - places); spares < places; ++spares) {
      const Succession succession = AttemptRules{.places = places, .spares = spares}.succession();
      for (const int node : nodes) {
        ASSERT_FALSE(succession.is_standing(node) && succession.is_standing(keepers[node]))
            << places << " nodes and " << spares << " spares";
      }
      for (int launcher = 0; launcher < places + spares; ++launcher) {
        ASSERT_LT(succession.turn_of(launcher), succession.turns());
        ASSERT_EQ(succession.launcher_at(succession.turn_of(launcher)), launcher);
      }
    }
  }
}

/// With racks of that size, or none. The spare has taken the place `replaced`, unless that is -1.
bool do_coordinators_share_a_piece(int places, int rack, int replaced) {
  const AttemptRules rules{.places = places, .spares = replaced < 0 ? 0 : 1};
  std::vector<int> nodes(places);
  std::iota(nodes.begin(), nodes.end(), 0);
  std::vector<Site> sites(places);
  for (const int node : nodes) {
    const int launcher = node == replaced ? places : node;
    sites[node].boot = sites[node].launcher = launcher;
    sites[node].domain = rack == 0 ? 0 : 1 + launcher / rack;
    sites[node].coordinates = node == 0 || rules.succession().is_standing(launcher) ? 1 : 0;
  }
  const std::vector<int> keepers = choose_keepers(nodes, sites);
  EXPECT_TRUE(std::ranges::is_permutation(keepers, nodes));
  return std::ranges::any_of(nodes, [&](int node) {
    const Site& own = sites[node];
    const Site& other = sites[keepers[node]];
    const int distance = std::abs(static_cast<int>(own.launcher - other.launcher));
    EXPECT_TRUE(rack == 0 ? distance >= keeper_distance(places) : own.domain != other.domain);
    return own.coordinates + other.coordinates == 2;
  });
}

TEST(Coordinators, ShareNoPieceWithDomainsOrSparesEither) {
  for (int places = 7; places <= 40; ++places) {
    for (int rack = 0; rack <= places / 2; ++rack) {
      for (int replaced = -1; replaced < places; ++replaced) {
        EXPECT_FALSE(do_coordinators_share_a_piece(places, rack, replaced))
            << places << " nodes in racks of " << rack << ", without " << replaced;
      }
    }
  }
}

/// Every way to put the nodes into three domains.
TEST(Coordinators, NeverHoldAllCopiesOfAPieceWhateverTheDomains) {
  for (int places = 7, ways = 2187; places <= 9; ++places, ways *= 3) {
    const Succession succession = AttemptRules{.places = places}.succession();
    std::vector<int> nodes(places);
    std::iota(nodes.begin(), nodes.end(), 0);
    for (int way = 0; way < ways; ++way) {
      std::vector<Site> sites(places);
      for (int node = 0, rest = way; node < places; ++node, rest /= 3) {
        sites[node].boot = sites[node].launcher = node;
        sites[node].domain = 1 + rest % 3;
        sites[node].coordinates = succession.is_standing(node) ? 1 : 0;
      }
      const std::vector<int> seconds = choose_keepers(nodes, sites);
      const std::vector<int> thirds = choose_third_keepers(nodes, sites);
      for (const int node : nodes) {
        const int third = thirds[node];
        ASSERT_EQ(third >= 0, succession.is_standing(node) && succession.is_standing(seconds[node]))
            << "node " << node << " of " << places << ", way " << way;
        if (third < 0) continue;
        ASSERT_FALSE(succession.is_standing(third));
        ASSERT_EQ(std::ranges::count(seconds, third) + std::ranges::count(thirds, third), 1);
      }
    }
  }
}

TEST(Coordinators, MayBeSucceededByAnyLauncher) {
  for (int launchers = 3; launchers <= 100; ++launchers) {
    const Succession succession(launchers, 3);
    for (int launcher = 0; launcher < launchers; ++launcher) {
      ASSERT_LT(succession.turn_of(launcher), succession.turns());
      ASSERT_EQ(succession.launcher_at(succession.turn_of(launcher)), launcher);
    }
  }
}

/// Of 60 idle launchers, with the coordinators 0, 20 and 40.
std::set<int> dropped_if(const std::function<bool(int, int)>& is_dead) {
  std::vector<Status> statuses(60);
  Launchers candidates;
  std::set<int> dropped;
  for (int one = 0; one < 60; ++one) {
    Status& status = statuses[one];
    status.launcher = one;
    status.incarnation = one + 1;
    status.role = one % 20 == 0 ? Role::coordinator : Role::follower;
    for (int other = 0; other < 60; ++other) {
      if (one % 20 != 0 && other % 20 != 0) continue;
      status.heard.push_back(other + 1);
      if (is_dead(one, other) || is_dead(other, one)) status.unreachable.push_back(other + 1);
    }
    candidates.push_back(&status);
    dropped.insert(one);
  }
  drop_the_unconnected(candidates);
  for (const Status* each : candidates) dropped.erase(each->launcher);
  return dropped;
}

TEST(DeadLinks, OfARacksUplinkDropThatRack) {
  const std::set rack{17, 18, 19, 20, 21, 22, 23, 24};
  EXPECT_EQ(dropped_if([&](int in, int out) { return rack.contains(in) && !rack.contains(out); }),
            rack);
}

TEST(DeadLinks, BetweenACoordinatorAndAFewFollowersDropOnlyIt) {
  EXPECT_EQ(dropped_if([](int one, int other) { return one == 20 && other > 55; }), std::set{20});
}

TEST(Followers, GetAllReasonsToWait) {
  Status status;
  status.outlook.is_on_hold = status.outlook.awaits_other_run = status.outlook.is_outage = true;
  const Outlook got = StatusReader(2, 2).read(encode(abridge(status))).value_or(Status()).outlook;
  EXPECT_TRUE(got.is_on_hold && got.awaits_other_run && got.is_outage);
}

TEST(Followers, GetHeartbeatsThatDoNotGrowWithTheJob) {
  const auto bytes_at = [](int launchers) {
    Status status;
    status.role = Role::coordinator;
    Voters voters;
    for (int each = 0; each < launchers; ++each) status.heard.push_back(voters[each] = each + 1);
    status.unreachable = status.doubtful = status.heard;
    status.roll = std::make_shared<Roll>(first_roll(voters));
    StatusReader reader(launchers, launchers);
    reader.read(encode(abridge(status)));
    const std::string heartbeat = encode(abridge(status), false);
    EXPECT_EQ(reader.read(heartbeat).value_or(Status()).roll->electorates,
              status.roll->electorates);
    return heartbeat.size();
  };
  EXPECT_EQ(bytes_at(1024), bytes_at(8));
}

}  // namespace
}  // namespace landfall
