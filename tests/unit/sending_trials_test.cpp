#include "rma/sending_trials.hpp"

#include <gtest/gtest.h>

namespace landfall {
namespace {

using std::chrono::milliseconds;
using OrderKind = BlockOrder::Kind;

class Trials : public testing::Test {
 protected:
  BlockOrder next_order(std::uint64_t buffer = 0) {
    BlockOrder order;
    order.kind = OrderKind::write;
    order.region = ++steps_;
    order.hull = {buffer << 20, 1 << 20};
    return order;
  }
  /// Whether it went by reference.
  bool run(BlockOrder order, int copied_ms, int referred_ms, OrderKind end = OrderKind::commit) {
    const bool is_by_reference = trials_.on_write(order);
    trials_.date(now_);
    now_ += milliseconds(is_by_reference ? referred_ms : copied_ms);
    EXPECT_EQ(trials_.on_write(order), is_by_reference) << "a later part of the same step";
    order.kind = end;
    trials_.on_close(order);
    trials_.date(now_);
    return is_by_reference;
  }
  int count_by_reference(int steps, int copied_ms, int referred_ms) {
    int count = 0;
    for (; steps > 0; --steps) count += run(next_order(), copied_ms, referred_ms) ? 1 : 0;
    return count;
  }

  SendingTrials trials_;
  Time now_{std::chrono::seconds(1)};
  std::uint64_t steps_ = 0;
};

TEST_F(Trials, TheFasterWayIsTakenFromTheFourthStepOn) {
  EXPECT_EQ(count_by_reference(3, 100, 90), 1);
  EXPECT_EQ(count_by_reference(4, 100, 90), 4);
  EXPECT_GT(count_by_reference(1000, 100, 90), 990);
}

TEST_F(Trials, ACopyWinsATie) { EXPECT_LT(count_by_reference(1000, 100, 100), 10); }

TEST_F(Trials, OneDisturbedTrialIsOutvoted) {
  count_by_reference(3, 1000, 110);
  count_by_reference(30, 100, 110);
  EXPECT_EQ(count_by_reference(200, 100, 110), 0);
}

TEST_F(Trials, TheChoiceFollowsTheMachinesLoad) {
  count_by_reference(100, 100, 110);
  count_by_reference(500, 100, 90);
  EXPECT_EQ(count_by_reference(100, 100, 90), 100);
}

TEST_F(Trials, ExchangesAreJudgedApart) {
  for (int step = 1; step < 8; ++step) {
    EXPECT_EQ(run(next_order(0), 10, 9), step == 2 || step > 3);
    EXPECT_EQ(run(next_order(1), 100, 110), step == 2);
  }
}

TEST_F(Trials, ACancelledStepSaysNothing) {
  run(next_order(), 100, 100);
  EXPECT_TRUE(run(next_order(), 100, 1, OrderKind::cancel));
  EXPECT_EQ(count_by_reference(5, 100, 110), 0);
}

TEST_F(Trials, SmallStepsAndOrdinaryMemoryAreCopied) {
  for (int step = 0; step < 10; ++step) {
    BlockOrder small = next_order();
    small.hull.bytes = 64 << 10;
    EXPECT_FALSE(run(small, 100, 1));
    BlockOrder ordinary = next_order();
    ordinary.is_ordinary = true;
    EXPECT_FALSE(run(ordinary, 100, 1));
  }
}

}  // namespace
}  // namespace landfall
