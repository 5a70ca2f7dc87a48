#include <gtest/gtest.h>

#include <ctime>

#include "failure/failure_agreement.hpp"
#include "fake_node.hpp"

namespace landfall::test {
namespace {

/// A halted node that has voted on more than a mebibyte of reductions, each of a team of its own.
class LongVerdict : public testing::Test {
 protected:
  static constexpr int kTeams = 1200;
  static constexpr Arguments kSum{Operation::allreduce, 0, Scalar::u8, Reduction::sum, 0, 1024};

  LongVerdict() {
    for (std::uint64_t context = 1; context <= kTeams; ++context) {
      for (FakeNode::Rank& rank : fake_.ranks) {
        steps_.push_back(&rank.open({context, 1}, kSum));
        steps_.back()->start(Message(kSum.bytes), 0, fake_.now);
      }
      decisions_.push_back(
          {steps_.back()->vote(), Message(kSum.bytes, static_cast<std::byte>(context))});
    }
    pass();
    fake_.node.halt_lanes();
    ledger_.read_logs([](const VoteMessage&) {});
  }

  void pass() {
    for (const int local : {1, 0}) fake_.pass_rank(local);
  }
  std::clock_t cpu_time_of_passes() {
    const std::clock_t start = std::clock();
    for (int i = 0; i < 100; ++i) pass();
    return std::clock() - start;
  }

  FakeNode fake_{0, 2, 1, 2 * sizeof(Slot) * kTeams};
  VoteLedger ledger_{fake_.node};
  std::vector<Step*> steps_;
  std::vector<VoteMessage> decisions_;
};

TEST_F(LongVerdict, ReachesEveryStepThatWasDecided) {
  ASSERT_EQ(ledger_.undecided().size(), kTeams);
  ledger_.publish_verdict(std::span(decisions_).subspan(1));
  pass();
  for (std::size_t i = 0; i < steps_.size(); ++i) {
    ASSERT_EQ(steps_[i]->state() == Step::State::decided, i >= 2) << "team " << 1 + i / 2;
    if (i < 2) continue;
    ASSERT_EQ(steps_[i]->decision().values, decisions_[i / 2].values);
  }
}

TEST_F(LongVerdict, DoesNotSlowThePassesOfStepsThatFailed) {
  const std::clock_t before = cpu_time_of_passes();
  ledger_.publish_verdict(std::span(decisions_).first(kTeams / 2));
  pass();
  EXPECT_LT(cpu_time_of_passes(), 10 * before + CLOCKS_PER_SEC / 20);
}

TEST(ShortLivedTeams, WithinANodeLeaveNothingToRemember) {
  FakeNode fake(0, 1);
  for (FakeNode::Rank& rank : fake.ranks) rank.open({7, 1}, Arguments{}).start({}, 0, fake.now);
  for (const int local : {1, 0}) fake.pass_rank(local);
  ASSERT_EQ(fake.ranks[0].progress.steps().decided(), 1);
  VoteLedger(fake.node).read_logs([](const VoteMessage&) { ADD_FAILURE(); });
}

TEST(ShortLivedTeams, DoNotSlowTheBeats) {
  const FakeNode fake(0, 3);
  FailureAgreement agreement(fake.job, 0, 1024);
  const std::clock_t start = std::clock();
  VoteMessage decision;
  for (auto& context = decision.header.id.context; context < 50'000; ++context)
    agreement.remember(decision, fake.now);
  const std::clock_t remembered = std::clock();
  for (int beat = 0; beat < 1000; ++beat) agreement.forget_older_than(fake.now);
  EXPECT_LE(std::clock() - remembered, remembered - start);
}

}  // namespace
}  // namespace landfall::test
