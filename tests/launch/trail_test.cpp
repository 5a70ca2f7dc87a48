#include "launcher/trail.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace landfall {
namespace {

using Place = RunOrder::Place;

/// As another launcher gets it. The ids are the machine's name and the launcher's number.
Trail trail_of(const std::string& machine, const std::vector<Marks>& launchers, Trail trail = {}) {
  int number = 0;
  for (const Marks& marks : launchers) trail.begin({machine + std::to_string(number++), marks});
  return decode_trail(encode(trail.abridged()));
}

std::vector<Marks> sweep(int runs, int shift) {
  std::vector<Marks> all(runs);
  for (int run = 0; run < runs; ++run) {
    all[run] = {make_mark("grid", std::to_string(run / 3)),
                make_mark("wind", std::to_string(run % 3)),
                make_mark("seed", std::to_string(run + shift))};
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
  const Trail job{.runs = {{"old", {make_mark("seed", "1")}}}, .companions = {"b0"}};
  const Trail next = trail_of("a", {{make_mark("seed", "2")}}, job);
  EXPECT_EQ(compare_trails(next, trail_of("b", {{make_mark("seed", "1")}})).place, Place::behind);
  EXPECT_EQ(
      compare_trails(next, trail_of("b", {{make_mark("seed", "2")}, {make_mark("seed", "3")}}))
          .place,
      Place::same);
}

TEST(Trail, IsInDoubtOnBothSidesIfCountAndMarksDisagree) {
  const Trail one =
      trail_of("a", {{make_mark("run", "typo")}, {make_mark("run", "1")}, {make_mark("run", "2")}});
  for (const Trail& other :
       {trail_of("b", {{make_mark("run", "1")}}),
        trail_of("b", {{make_mark("run", "x")}, {make_mark("run", "y")}, {make_mark("run", "1")}}),
        trail_of("b", {{make_mark("run", "x")},
                       {make_mark("run", "y")},
                       {make_mark("run", "z")},
                       {make_mark("run", "1")}})}) {
    EXPECT_EQ(compare_trails(one, other).place, Place::in_doubt);
    EXPECT_EQ(compare_trails(other, one).place, Place::in_doubt);
  }
}

Trail trail_with(const std::vector<std::string>& values, int node = 99, const char* host = "host") {
  std::vector<Marks> launchers;
  for (const std::string& value : values) {
    launchers.push_back({make_mark("out", value)});
    add_blanked_marks(launchers.back(), "out", value, host, node);
  }
  return trail_of(host, launchers);
}

TEST(Trail, IsInDoubtIfASkippedRunOrATypoCouldExplainTheValues) {
  const Trail one = trail_with({"s8", "s9", "s10"});
  EXPECT_EQ(compare_trails(one, trail_with({"s9", "s10", "s11"})).place, Place::in_doubt);
  EXPECT_EQ(compare_trails(trail_with({"s10", "s11", "s12"}), one).place, Place::in_doubt);
  for (const char* typo : {"s1", "x7", "s"}) {
    EXPECT_EQ(compare_trails(trail_with({typo, "s8", "s9"}), one).place, Place::in_doubt);
    EXPECT_EQ(compare_trails(one, trail_with({typo, "s8", "s9"})).place, Place::in_doubt);
  }
}

TEST(Trail, SeesThroughAMachinesOwnNames) {
  const auto place = [](const Trail& own, const Trail& other) {
    const RunOrder order = compare_trails(own, other);
    EXPECT_EQ(order.change, order.place == Place::same ? "" : "out");
    return order.place;
  };
  EXPECT_EQ(place(trail_with({"1-1"}, 1), trail_with({"1-0", "2-0"}, 0)), Place::ahead);
  EXPECT_EQ(place(trail_with({"n3/7-3"}, 3), trail_with({"n0/7-0", "n0/8-0"}, 0)), Place::ahead);
  EXPECT_EQ(
      place(trail_with({"a@elm"}, 1, "elm.lan"), trail_with({"a@oak", "b@oak"}, 0, "oak.lan")),
      Place::ahead);
  EXPECT_EQ(place(trail_with({"run1.n2"}, 1, "n2"), trail_with({"run1.n1", "run2.n1"}, 0, "n1")),
            Place::ahead);
  // Corrected on one machine, whether it named another run or another node.
  EXPECT_EQ(place(trail_with({"2-1"}, 1), trail_with({"1-0", "2-0"}, 0)), Place::same);
  EXPECT_EQ(place(trail_with({"2-1"}, 1), trail_with({"2-5", "2-0"}, 0)), Place::same);
}

TEST(Trail, LetsASecondTryPass) {
  const Trail changed = trail_of("a", {{make_mark("path", "1")}, {make_mark("path", "2")}});
  EXPECT_EQ(
      compare_trails(changed, trail_of("b", {{make_mark("path", "1")}, {make_mark("path", "1")}}))
          .place,
      Place::same);
}

}  // namespace
}  // namespace landfall
