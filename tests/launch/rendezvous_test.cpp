#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <utility>

#include "landfall/error.hpp"
#include "launcher/layout.hpp"
#include "launcher/rendezvous/hub.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

RC_GTEST_PROP(Fields, SurvivePacking, (const Fields& first, const Fields& second)) {
  Fields both = first;
  both.insert(both.end(), second.begin(), second.end());
  RC_ASSERT(unpack(pack(first) + pack(second)) == both);
}

RC_GTEST_PROP(JobLayout, PutsEachRankOnTheNodeThatListsIt, ()) {
  const auto counts =
      *rc::gen::nonEmpty(rc::gen::container<std::vector<int>>(rc::gen::inRange(1, 20)));
  std::string text;
  for (const int count : counts) text += (text.empty() ? "" : ",") + std::to_string(count);
  const JobLayout layout(std::nullopt, text);
  int rank = 0;
  for (int node = 0; node < std::ssize(counts); ++node) {
    for (int index = 0; index < counts[node]; ++index) RC_ASSERT(layout.node_of(rank++) == node);
  }
  RC_ASSERT(layout.ranks() == rank);
}

TEST(Layout, HasOneDescriptionForEqualLayouts) {
  EXPECT_EQ(JobLayout(3, "2").describe(), JobLayout(std::nullopt, "2,2,2").describe());
  EXPECT_NE(JobLayout(3, "2").describe(), JobLayout(3, "3,2,1").describe());
}

class HubTest : public testing::Test {
 protected:
  Hub::Admission join(const char* node, const char* time_left = "60s") {
    return hub_.admit({message::kJoin, node, "three", time_left}, now_);
  }
  void start() {
    join("1");
    join("2");
    ASSERT_THAT(hub_.take_broadcasts(), ElementsAre(ElementsAre(message::kStart, "")));
  }

  Time now_;
  Hub hub_{{.node = 0, .nodes = 3, .layout = "three", .timeout = 60s}, now_};
};

TEST_F(HubTest, JoinsPartsInNodeOrder) {
  start();
  for (const int node : {2, 0, 1}) hub_.receive(node, {message::kPart, std::to_string(node)}, now_);
  EXPECT_THAT(hub_.take_broadcasts(), ElementsAre(ElementsAre(message::kAnswer, "012")));
  EXPECT_EQ(hub_.deadline(), kNever);
}

TEST_F(HubTest, WaitsWithoutADeadlineForRanksThatComeLateToMpiFinalize) {
  start();
  for (const int node : {2, 0, 1}) {
    hub_.check_deadline(now_ += 1h);
    hub_.receive(node, {message::kPart, std::to_string(node), "no deadline"}, now_);
    EXPECT_EQ(hub_.is_gathering(), node != 1);
  }
  EXPECT_THAT(hub_.take_broadcasts(), ElementsAre(ElementsAre(message::kAnswer, "012")));
}

TEST_F(HubTest, NamesMissingNodesByTheEarliestDeadline) {
  join("2", "5s");
  hub_.check_deadline(now_ + 5s);
  EXPECT_THAT(hub_.take_broadcasts(),
              ElementsAre(ElementsAre(message::kFailed, HasSubstr("node 1 did not join"))));
}

TEST_F(HubTest, TakesANodeBackBeforeTheStartButNotTwice) {
  EXPECT_EQ(join("1", "1s").node, 1);
  EXPECT_THAT(join("1").refusal, HasSubstr("already joined"));
  hub_.lose(1, "closed");
  hub_.check_deadline(now_ + 2s);
  start();
}

TEST_F(HubTest, RefusesARestartedNodeAndLetsAFinishedOneWait) {
  start();
  EXPECT_THAT(join("1").refusal, HasSubstr("already running"));
  hub_.receive(2, {message::kBye}, now_);
  const Hub::Admission early = join("2");
  EXPECT_EQ(early.node, std::nullopt);
  EXPECT_EQ(early.refusal, "");
  EXPECT_THAT(hub_.take_broadcasts(), IsEmpty());
}

}  // namespace
}  // namespace landfall
