#include <gmock/gmock.h>

#include "fake_node.hpp"

namespace landfall::test {
namespace {

constexpr StepId kStep{1, 7};
constexpr Arguments kSum{Operation::allreduce, 0, Scalar::i32, Reduction::sum, 0, 4};

/// The root of three nodes, whose children are nodes 1 and 2.
class ControlHandler : public testing::Test {
 protected:
  static VoteMessage vote_of(int rank, int value) {
    VoteMessage paper{{.id = kStep, .arguments = kSum, .dissent = {}, .balance = {}, .voter = rank},
                      {}};
    paper.ballot.value_bytes = sizeof value;
    paper.ballot.is_last = 1;
    paper.ballot.last_rank = rank;
    append(paper.values, bytes_of(value));
    return paper;
  }
  /// Returns the decisions that it sends in reply.
  std::vector<Sent> hand(int from, std::uint64_t number, const VoteMessage& paper,
                         Kind kind = Kind::vote) {
    Message payload;
    paper.write(payload);
    const Message datagram =
        fake_.sealed(from, kControl, {.kind = kind, .number = number}, payload);
    return of_kind(Kind::decision, fake_.pass(control_, {datagram}));
  }
  void vote_locally(int local, int value) {
    fake_.open_vote(local, kStep, kSum, bytes_of(value));
    fake_.pass(control_);
  }
  /// Everybody stays alive meanwhile.
  void wait(Duration duration) {
    for (const Time end = fake_.now + duration; fake_.now < end; fake_.now += kBeatPeriod) {
      for (FakeNode::Rank& rank : fake_.ranks) ++rank.queues->beat;
      fake_.status.threads[0].ran_at = fake_.now;
      const Header beat{.kind = Kind::heartbeat, .number = ++heartbeats_};
      std::array<Gossip::Reading, 3> readings{};
      readings.fill(heartbeats_ * (kBeatPeriod / Limits(fake_.job.silence).tick));
      fake_.pass(control_, {fake_.sealed(1, kControl, beat, bytes_of(readings)),
                            fake_.sealed(2, kControl, beat, bytes_of(readings))});
    }
  }
  bool is_decided() const { return fake_.ranks[0].steps.is_decided(0); }
  int result() const {
    Bytes values = fake_.ranks[0].steps.slot(0).values;
    return take<int>(values).value_or(0);
  }

  FakeNode fake_{0, 3};
  std::vector<std::string> log_;
  std::uint64_t heartbeats_ = 0;
  Control control_{fake_.node, fake_.uplink, [this](const auto& line) { log_.push_back(line); },
                   fake_.now};
};

TEST_F(ControlHandler, AVoteCountsOnceHoweverOftenItComes) {
  EXPECT_TRUE(hand(1, 0, vote_of(2, 100)).empty());
  vote_locally(0, 1);
  vote_locally(1, 10);
  EXPECT_TRUE(hand(1, 0, vote_of(2, 100)).empty());
  EXPECT_TRUE(hand(1, 1, vote_of(2, 100)).empty());
  EXPECT_FALSE(is_decided());
  EXPECT_EQ(hand(2, 0, vote_of(4, 1000)).size(), 2);
  EXPECT_TRUE(is_decided());
  EXPECT_EQ(result(), 1111);
  EXPECT_EQ(fake_.ranks[0].steps.slot(0).last_rank, 4);
}

TEST_F(ControlHandler, AVoteOrDecisionForAnotherStepDecidesNothing) {
  vote_locally(0, 1);
  vote_locally(1, 1);
  hand(1, 0, vote_of(2, 1));
  VoteMessage other = vote_of(4, 1);
  for (std::uint64_t number = 0; const std::uint64_t step : {kStep.step - 1, kStep.step + 1}) {
    other.ballot.id.step = step;
    EXPECT_TRUE(hand(2, number++, other).empty());
    EXPECT_TRUE(hand(2, number++, other, Kind::decision).empty());
  }
  EXPECT_TRUE(hand(2, 4, vote_of(4, 1), Kind::decision).empty())
      << "before its own vote is complete";
  EXPECT_FALSE(is_decided());
}

TEST_F(ControlHandler, ADissenterBelowAChildIsTheOneNamed) {
  vote_locally(0, 1);
  vote_locally(1, 1);
  hand(1, 0, vote_of(2, 1));
  VoteMessage divided = vote_of(4, 1);
  divided.ballot.dissenter = 5;
  divided.ballot.value_bytes = 0;
  divided.values.clear();
  hand(2, 0, divided);
  EXPECT_TRUE(is_decided());
  EXPECT_EQ(fake_.ranks[0].steps.slot(0).decision.dissenter, 5);
}

TEST_F(ControlHandler, AfterAMinuteItSaysOnceWhoWaitsForWhom) {
  vote_locally(0, 1);
  hand(1, 0, vote_of(2, 1));
  wait(std::chrono::seconds(59));
  EXPECT_TRUE(log_.empty());
  wait(std::chrono::minutes(3));
  using testing::HasSubstr;
  EXPECT_THAT(log_, testing::ElementsAre(testing::AllOf(
                        HasSubstr("allreduce step 7 waits for rank 1"),
                        HasSubstr("node 2 (ranks 4-5)"), testing::Not(HasSubstr("node 1")))));

  // Slowness is no failure.
  vote_locally(1, 1);
  hand(2, 0, vote_of(4, 1));
  EXPECT_EQ(result(), 4);
}

TEST_F(ControlHandler, OnceAlarmedItDecidesNothingAndFailsOnlyAfterItsLanesHalt) {
  vote_locally(0, 1);
  vote_locally(1, 1);
  hand(1, 0, vote_of(2, 1));
  fake_.status.ended_local = 2;
  EXPECT_EQ(of_kind(Kind::alarm, fake_.pass(control_)).size(), 2);
  EXPECT_TRUE(hand(2, 0, vote_of(4, 1)).empty());
  wait(std::chrono::seconds(5));
  EXPECT_FALSE(control_.halted());

  fake_.status.threads[0].halted = 1;
  wait(kBeatPeriod);
  EXPECT_TRUE(control_.halted());
  EXPECT_FALSE(is_decided());
  EXPECT_EQ(fake_.status.cause.code, Code::rank_died);
  EXPECT_EQ(fake_.status.cause.rank, 1);
}

}  // namespace
}  // namespace landfall::test
