#include <gmock/gmock.h>

#include "fake_node.hpp"

namespace landfall::test {
namespace {

/// The first of three nodes. Each of its two ranks is in a column, with one rank of every node.
class Columns : public testing::Test {
 protected:
  Columns() { fake_.job.driver = Driver::lanes; }

  static VoteHeader vote_in(std::uint64_t context) {
    VoteHeader vote = vote_for({});
    vote.id = {context, 1};
    return vote;
  }
  Steps& steps(int local) { return fake_.ranks[local].progress.steps(); }
  Step& enter_barrier(int local, std::uint64_t context) {
    const std::vector members{local, local + 2, local + 4};
    steps(local).add(context, std::make_shared<Membership>(fake_.job, local, members));
    Step& step = steps(local).open(vote_in(context));
    step.start({}, 0, fake_.now);
    EXPECT_TRUE(fake_.pass_rank(local).empty());
    return step;
  }
  Message vote_of(int node, std::uint64_t context) {
    VoteHeader vote = vote_in(context);
    vote.part = node;
    vote.is_last = 1;
    return fake_.sealed(node, kTellersLane, {.kind = Kind::message, .number = numbers_[node]++},
                        bytes_of(vote));
  }
  /// Returns the nodes that the lane has sent messages to, in order.
  std::vector<int> pass_lane(const std::vector<Message>& arrivals = {}) {
    std::vector<int> peers;
    for (const Sent& sent : of_kind(Kind::message, fake_.pass(lane_, arrivals)))
      peers.push_back(sent.peer);
    return peers;
  }
  bool is_decided(int local, const Step& step) {
    fake_.pass_rank(local);
    return step.state() == Step::State::decided;
  }

  FakeNode fake_{0, 3};
  Lane lane_{fake_.node, kTellersLane, fake_.uplink};
  std::array<std::uint64_t, 3> numbers_ = {};
};

TEST_F(Columns, TheirVotesForOneNodeLeaveInARow) {
  enter_barrier(0, 10);
  enter_barrier(1, 11);
  EXPECT_THAT(pass_lane(), testing::ElementsAre(1, 1, 2, 2));
}

TEST_F(Columns, NoneWaitsForAnother) {
  const Step& slow = enter_barrier(0, 10);
  EXPECT_THAT(pass_lane(), testing::ElementsAre(1, 2));
  const Step& quick = enter_barrier(1, 11);
  pass_lane({vote_of(1, 10), vote_of(1, 11), vote_of(2, 11)});
  pass_lane();
  EXPECT_TRUE(is_decided(1, quick));
  EXPECT_FALSE(is_decided(0, slow));
}

TEST_F(Columns, ARankSleepsUntilTheDepositsHaveLeft) {
  const Step& step = enter_barrier(0, 10);
  EXPECT_FALSE(fake_.ranks[0].progress.needs_socket());
  EXPECT_EQ(fake_.ranks[0].progress.deadline(), kNever);
  fake_.ranks[0].queues->caller_bell.doze();
  pass_lane({vote_of(1, 10)});
  EXPECT_THAT(pass_lane({vote_of(2, 10)}), testing::ElementsAre(1, 2));
  EXPECT_EQ(fake_.rank_wakeups, 0);
  EXPECT_FALSE(is_decided(0, step));
  pass_lane();
  EXPECT_EQ(fake_.rank_wakeups, 1);
  EXPECT_TRUE(is_decided(0, step));
}

TEST_F(Columns, TheVerdictDecidesAStepThatTheTellerLeftInDoubt) {
  const Step& step = enter_barrier(1, 11);
  pass_lane();
  fake_.node.halt_lanes();
  VoteLedger ledger(fake_.node);
  ledger.read_logs([](const VoteMessage&) {});
  EXPECT_THAT(ledger.undecided(), testing::ElementsAre(step.vote().id));
  EXPECT_FALSE(is_decided(1, step));
  ledger.publish_verdict(std::array{VoteMessage{step.vote(), {}}});
  EXPECT_TRUE(is_decided(1, step));
}

TEST_F(Columns, AVoteMayComeBeforeItsTeamExistsHere) {
  for (std::uint64_t context = 10; context < 100; ++context) {
    pass_lane({vote_of(1, context), vote_of(2, context)});
    Step& step = enter_barrier(0, context);
    pass_lane();
    pass_lane();
    ASSERT_TRUE(is_decided(0, step));
    steps(0).close(step);
    steps(0).forget(context);
  }
}

}  // namespace
}  // namespace landfall::test
