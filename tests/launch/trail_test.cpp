#include "launcher/trail.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace landfall {
namespace {

using Place = RunOrder::Place;

/// As another launcher gets it. The ids are the machine's name and the launcher's number.
Trail trail_of(const std::string& machine, const std::vector<Trail::Marks>& launchers,
               Trail trail = {}) {
  int number = 0;
  for (const Trail::Marks& marks : launchers)
    trail.begin({machine + std::to_string(number++), marks});
  return decode_trail(encode(trail.abridged()));
}

std::vector<Trail::Marks> sweep(int runs, int shift) {
  std::vector<Trail::Marks> all(runs);
  for (int run = 0; run < runs; ++run) {
    all[run] = {"grid=" + std::to_string(run / 3), "wind=" + std::to_string(run % 3),
                "seed=" + std::to_string(run + shift)};
  }
  return all;
}

RC_GTEST_PROP(Trail, TellsRunsOfASweepApartAndNeverBlamesTheWrongSide, ()) {
  const int own = *rc::gen::inRange(1, 10);
  const int other = *rc::gen::inRange(1, 10);
  const Place place = compare_trails(trail_of("a", sweep(own, 0)),
                                     trail_of("b", sweep(other, *rc::gen::inRange(-3, 4))))
                          .place;
  const Place truth = own == other ? Place::same : own < other ? Place::ahead : Place::behind;
  RC_ASSERT(place == truth || (own != other && place == Place::in_doubt));
}

TEST(Trail, CountsFromAJobWhoseStartOneSideHasMissed) {
  const Trail job{.runs = {{"old", {"seed=1"}}}, .companions = {"b0"}};
  const Trail next = trail_of("a", {{"seed=2"}}, job);
  EXPECT_EQ(compare_trails(next, trail_of("b", {{"seed=1"}})).place, Place::behind);
  EXPECT_EQ(compare_trails(next, trail_of("b", {{"seed=2"}, {"seed=3"}})).place, Place::same);
}

TEST(Trail, IsInDoubtOnBothSidesIfCountAndMarksDisagree) {
  const Trail one = trail_of("a", {{"run=typo"}, {"run=1"}, {"run=2"}});
  for (const Trail& other :
       {trail_of("b", {{"run=1"}}), trail_of("b", {{"run=x"}, {"run=y"}, {"run=1"}}),
        trail_of("b", {{"run=x"}, {"run=y"}, {"run=z"}, {"run=1"}})}) {
    EXPECT_EQ(compare_trails(one, other).place, Place::in_doubt);
    EXPECT_EQ(compare_trails(other, one).place, Place::in_doubt);
  }
}

TEST(Trail, LetsASecondTryPass) {
  const Trail changed = trail_of("a", {{"path=1"}, {"path=2"}});
  EXPECT_EQ(compare_trails(changed, trail_of("b", {{"path=1"}, {"path=1"}})).place, Place::same);
}

}  // namespace
}  // namespace landfall
