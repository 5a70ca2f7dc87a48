#include "launcher/restart/dead_links.hpp"

#include <gtest/gtest.h>

#include "launcher/restart/planner.hpp"

namespace landfall {
namespace {

/// Idle launchers whose attempt has stored a checkpoint, and then met a silence.
struct Survivors {
  Survivors(int nodes, int spares) : places(nodes), statuses(nodes + spares) {
    const int count = nodes + spares;
    Voters voters;
    for (int rank = 0; rank < places; ++rank) voters[rank] = rank + 1;
    for (int rank = 0; rank < count; ++rank) {
      Status& status = statuses[rank];
      status.launcher = rank;
      status.incarnation = rank + 1;
      status.run = 1;
      status.caught_up = true;
      status.roll = std::make_shared<Roll>(first_roll(voters));
      for (int other = 0; other < count; ++other) status.heard.push_back(other + 1);
      idle.push_back(&status);
      if (rank >= places) continue;
      status.ballot = status.history.ballot = status.history.stored.id.ballot = 1;
      status.history.tag = 1;
      status.history.place = rank;
      status.history.saw_silence = true;
      status.holdings = {{status.history.stored.id, rank, {rank, ward(rank)}}};
    }
    for (const int rank : {0, count / 3, 2 * count / 3}) statuses[rank].role = Role::coordinator;
  }

  /// The node whose second copy this one keeps.
  int ward(int rank) const { return (rank + places / 2) % places; }

  void cut(int one, int other) {
    statuses[one].unreachable.push_back(other + 1);
    statuses[other].unreachable.push_back(one + 1);
  }

  Prospect prospect() const {
    return plan_attempt(idle, {places, static_cast<int>(statuses.size()) - places}, {});
  }

  bool is_surveyed(int rank) const {
    return std::ranges::count(list_unproven(prospect().plan.value(), idle), idle[rank]) > 0;
  }

  int places;
  std::vector<Status> statuses;
  Launchers idle;
};

TEST(DeadLinks, AnyTwoAreAvoidedWithTwoSpares) {
  std::vector<std::pair<int, int>> links;
  for (int one = 0; one < 9; ++one) {
    for (int other = 0; other < one; ++other) links.emplace_back(other, one);
  }
  for (const auto& first : links) {
    for (const auto& second : links) {
      SCOPED_TRACE(testing::PrintToString(std::pair(first, second)));
      Survivors job(7, 2);
      for (const auto& [one, other] : {first, second}) job.cut(one, other);
      const auto plan = job.prospect().plan;
      ASSERT_TRUE(plan);
      const auto runs = [&](int rank) { return place_in(*plan, rank) >= 0; };
      for (const auto& [one, other] : {first, second}) EXPECT_FALSE(runs(one) && runs(other));
      for (int rank = 0; rank < 7; ++rank) EXPECT_TRUE(runs(rank) || runs(job.ward(rank)));
    }
  }
}

TEST(DeadLinks, AreAvoidedThoughTheLauncherWithTheMostMustStay) {
  Survivors job(13, 3);
  for (const int rank : {1, 3, 6}) {
    job.cut(12, rank);
    job.cut(rank, rank + 1);
  }
  const auto plan = job.prospect().plan;
  ASSERT_TRUE(plan);
  for (const int rank : {1, 3, 6}) EXPECT_LT(place_in(*plan, rank), 0);
}

TEST(DeadLinks, OneMoreThanTheSparesAreAnOutageHoweverManyTheChoices) {
  Survivors job(101, 40);
  for (int link = 0; link <= 40; ++link) job.cut(2 * link, 2 * link + 1);
  EXPECT_TRUE(job.prospect().is_outage);
}

TEST(DeadLinks, OfBothHoldersCablesDoNotMakeTheCoordinatorsGo) {
  Survivors job(9, 3);
  for (const int coordinator : {0, 4, 8}) {
    for (const int holder : {1, job.ward(1)}) job.cut(coordinator, holder);
  }
  EXPECT_TRUE(job.prospect().is_outage);
}

TEST(DeadLinks, BetweenLaunchersAreEachNamedIfTheyUseUpTheSpares) {
  Survivors job(7, 2);
  for (const auto& [coordinator, follower] : {std::pair(0, 1), {3, 2}, {6, 4}})
    std::erase(job.statuses[coordinator].heard, job.statuses[follower].incarnation);
  EXPECT_EQ(job.prospect().obstacle,
            "no spare is left, and launcher 0 did not hear launcher 1, and launcher 3 did not hear "
            "launcher 2, and launcher 6 did not hear launcher 4");
}

TEST(DeadLinks, TheFirstThatIsFoundDoesNotEndTheSurvey) {
  for (const int other : {4, 3}) {
    Survivors job(7, 2);
    job.cut(other, 5);
    EXPECT_TRUE(job.is_surveyed(2)) << other;
  }
}

TEST(DeadLinks, OfOneCableNeedOnlyTheSpareSurveyed) {
  Survivors job(7, 2);
  for (const int coordinator : {0, 3, 6}) job.cut(coordinator, 5);
  EXPECT_FALSE(job.is_surveyed(2));
  EXPECT_TRUE(job.is_surveyed(7));
}

}  // namespace
}  // namespace landfall
