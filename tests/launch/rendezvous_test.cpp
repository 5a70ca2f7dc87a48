#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <utility>

#include "landfall/error.hpp"
#include "launcher/layout.hpp"
#include "launcher/rendezvous/hub.hpp"
#include "launcher/rendezvous/secure_channel.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using Role = SecureChannel::Role;
using Fault = SecureChannel::Fault;

std::string take_output(SecureChannel& channel) { return std::exchange(channel.output(), {}); }

struct Pair {
  explicit Pair(const char* guest_token = "the token") : guest(Role::guest, guest_token) {
    guest.receive(take_output(host));
  }
  SecureChannel host{Role::host, "the token"};
  SecureChannel guest;
};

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

RC_GTEST_PROP(SecureChannel, DeliversMessagesHoweverTheStreamIsCut, (const Fields& messages)) {
  Pair pair;
  for (const std::string& message : messages) pair.guest.send(message);
  const std::string stream = take_output(pair.guest);
  Fields received;
  for (std::size_t offset = 0; offset < stream.size();) {
    const auto length = *rc::gen::inRange<std::size_t>(1, 80);
    for (auto& message : pair.host.receive(stream.substr(offset, length)))
      received.push_back(message);
    offset += length;
  }
  RC_ASSERT(received == messages);
}

TEST(SecureChannel, ShowsNeitherTokenNorMessage) {
  Pair pair;
  pair.guest.send("the job's key");
  EXPECT_THAT(pair.guest.output(), Not(HasSubstr("the token")));
  EXPECT_THAT(pair.guest.output(), Not(HasSubstr("key")));
}

TEST(SecureChannel, TellsBothSidesOfAWrongToken) {
  Pair pair("another token");
  pair.guest.send("join");
  EXPECT_THAT(pair.host.receive(take_output(pair.guest)), IsEmpty());
  EXPECT_EQ(pair.host.output(), std::string(kLengthBytes, '\0'));
  pair.guest.receive(take_output(pair.host));
  EXPECT_EQ(pair.host.fault(), Fault::wrong_token);
  EXPECT_EQ(pair.guest.fault(), Fault::wrong_token);
}

TEST(SecureChannel, DeliversNothingFromAStreamWithAnyBitChanged) {
  for (std::size_t bit = 0;; ++bit) {
    Pair pair;
    pair.guest.send("join");
    std::string stream = take_output(pair.guest);
    if (bit == stream.size() * 8) break;
    stream[bit / 8] = static_cast<char>(stream[bit / 8] ^ (1 << bit % 8));
    EXPECT_THAT(pair.host.receive(stream), IsEmpty()) << bit;
  }
}

TEST(SecureChannel, RejectsReplays) {
  Pair pair;
  pair.guest.send("join");
  const std::string opening = take_output(pair.guest);
  EXPECT_THAT(SecureChannel(Role::host, "the token").receive(opening), IsEmpty());

  EXPECT_THAT(pair.host.receive(opening), ElementsAre("join"));
  pair.guest.send("part");
  const std::string frame = take_output(pair.guest);
  EXPECT_THAT(pair.host.receive(frame + frame), ElementsAre("part"));
  EXPECT_EQ(pair.host.fault(), Fault::damaged);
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
