#include "transport/udp/credit.hpp"

#include "property.hpp"
#include "shm/inflow.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kLimit = 64 * kTrainCost;
constexpr std::uint64_t kPlenty = 100 * kLimit;

RC_GTEST_PROP(Credit, NeverPromisesMoreThanItsLimitAndServesEverybody, (std::uint64_t seed)) {
  const int peers = between<int>(1, 63);
  const std::uint64_t limit = between(200'000, 8'000'000);
  Credit credit(limit, 0);
  Random random(seed);
  std::vector<Credit::Account> accounts(peers);
  for (Credit::Account& account : accounts) credit.on_demand(account, random.next() % 1'000'000);
  for (std::uint64_t promised = 1; promised != 0;) {
    for (Credit::Account& account : accounts) {
      credit.review(account);
      if (random.chance(0.5)) credit.trade(account, kTrainCost);
    }
    while (credit.grant() != nullptr) continue;
    promised = 0;
    for (Credit::Account& account : accounts) {
      const std::uint64_t in_flight =
          std::min(account.covered(), account.wanted) - account.received;
      promised += in_flight;
      if (random.chance(0.5)) credit.on_receive(account, in_flight);
    }
    RC_ASSERT(promised <= limit);
  }
  for (const Credit::Account& account : accounts) RC_ASSERT(account.has_all());
}

TEST(Credit, ASocketWithASmallShareGrantsLessThanATrain) {
  constexpr std::uint64_t kShare = kTrainCost / 4;
  Credit credit(kShare, 0, kShare);
  Credit::Account account;
  credit.on_demand(account, kPlenty);
  while (credit.grant() != nullptr) continue;
  EXPECT_EQ(account.covered(), kShare);
}

TEST(Credit, FollowsADemandPastItsThirtyTwoBits) {
  constexpr std::uint64_t kBefore = (std::uint64_t{1} << 32) - 10;
  Credit credit(1 << 20, 0);
  Credit::Account account;
  credit.on_demand(account, kBefore);
  credit.on_receive(account, kBefore);
  credit.on_short_demand(account, static_cast<std::uint32_t>(kBefore - 500));
  EXPECT_TRUE(account.has_all()) << "a stale demand asks for nothing";
  credit.on_short_demand(account, 20);
  credit.on_receive(account, 29);
  EXPECT_FALSE(account.has_all());
  credit.on_receive(account, 1);
  EXPECT_TRUE(account.has_all());
}

TEST(Credit, OnlyPeersThatSendGetMoreStandingCredit) {
  Credit credit(kLimit, 100);
  Credit::Account idle = credit.account_for(1);
  Credit::Account sender = credit.account_for(2);
  credit.on_demand(sender, 1);
  credit.review(idle);
  credit.review(sender);
  EXPECT_EQ(idle.standing, 100);
  EXPECT_GE(sender.standing, kTrainCost);
  EXPECT_EQ(credit.promised(), sender.standing);
}

TEST(Credit, ANewSenderGetsItsShareOnlyAsOthersAreToldOfTheirs) {
  Credit credit(4 * kTrainCost, 0);
  Credit::Account first;
  Credit::Account second;
  credit.on_demand(first, 1);
  credit.review(first);
  const std::uint64_t all = first.standing;
  credit.on_demand(second, 1);
  credit.review(second);
  EXPECT_EQ(second.standing, 0);
  credit.review(first);
  credit.review(second);
  EXPECT_GT(second.standing, 0);
  EXPECT_EQ(first.standing, second.standing);
  EXPECT_LE(credit.promised(), all);
}

TEST(Credit, StandingCreditNeedsNoGrantAndComesBackWithTheData) {
  Credit credit(kLimit, 1000);
  Credit::Account account = credit.account_for(1);
  for (std::uint64_t total = 1000; total <= 5000; total += 1000) {
    credit.on_demand(account, total);
    EXPECT_EQ(credit.grant(), nullptr);
    credit.on_receive(account, 1000);
  }
  credit.on_demand(account, 6001);
  EXPECT_EQ(credit.grant(), &account);
  EXPECT_EQ(account.granted, 6001) << "no more than is wanted";
}

TEST(Credit, GrantsGoInTurnAndInWholeTrains) {
  Credit credit(kLimit, 0);
  std::array<Credit::Account, 3> accounts;
  for (Credit::Account& account : accounts) credit.on_demand(account, kPlenty);
  std::size_t grants = 0;
  for (; const Credit::Account* account = credit.grant(); ++grants) {
    EXPECT_EQ(account, &accounts[grants % accounts.size()]);
    EXPECT_EQ(account->granted % kTrainCost, 0);
  }
  EXPECT_GT(grants, accounts.size());
  credit.on_receive(accounts[0], accounts[0].granted);
  EXPECT_NE(credit.grant(), nullptr) << "data that arrives makes room";
}

TEST(Credit, ASenderThatStallsLeavesRoomForAnother) {
  Credit credit(kLimit, 0);
  Credit::Account stalled;
  Credit::Account other;
  credit.on_demand(stalled, kPlenty);
  while (credit.grant() != nullptr) continue;
  credit.on_demand(other, kPlenty);
  EXPECT_EQ(credit.grant(), &other);
}

TEST(Credit, DataBringsTheCreditForAsLargeAReplyIfThatIsWanted) {
  Credit credit(kLimit, 0);
  Credit::Account account;
  credit.trade(account, 1000);
  EXPECT_EQ(credit.promised(), 0);
  credit.on_demand(account, 1500);
  credit.trade(account, 1000);
  EXPECT_EQ(account.granted, 1000);
  credit.trade(account, 1000);
  EXPECT_EQ(account.granted, 1500);
  credit.on_receive(account, 1500);
  EXPECT_EQ(credit.promised(), 0);
}

TEST(Credit, TradesAndRepliesStayWithinTheLimit) {
  Credit credit(kLimit, 0);
  std::vector<Credit::Account> accounts(100);
  for (Credit::Account& account : accounts) {
    credit.on_demand(account, kPlenty);
    credit.trade(account, kTrainCost);
  }
  EXPECT_EQ(credit.promised(), kLimit);
  EXPECT_TRUE(credit.expect_reply(accounts[0], 8)) << "a first get never waits for other peers";
  EXPECT_FALSE(credit.expect_reply(accounts[0], 8));
  credit.on_reply(accounts[0], 8);
  EXPECT_EQ(credit.promised(), kLimit);
}

/// A node's link, which takes in datagrams at a steady rate.
class InflowOfALink : public testing::Test {
 protected:
  /// Returns how long the node's whole limit would then take to drain.
  Duration carry(std::uint64_t bytes_per_second, bool is_queued) {
    for (int i = 0; i < 5000; ++i)
      inflow_.add(bytes_per_second / 1000, is_queued, now_ += milliseconds(1));
    return milliseconds(1000 * inflow_.share() / bytes_per_second);
  }

  Inflow inflow_{};
  Time now_ = Time{} + std::chrono::hours(1);
};

TEST_F(InflowOfALink, IsSharedByTheSocketsThatTakeData) {
  EXPECT_EQ(inflow_.share(), Inflow::kFirstLimit);
  for (int i = 0; i < 4; ++i) inflow_.join();
  EXPECT_EQ(inflow_.share(), Inflow::kFirstLimit / 4);
}

TEST_F(InflowOfALink, FollowsTheLinkUpAndDown) {
  for (const auto& [rate, is_queued] :
       {std::pair(100'000'000, false), std::pair(1'000'000, true), std::pair(20'000'000, false)}) {
    const Duration drain = carry(rate, is_queued);
    EXPECT_GT(drain, Inflow::kDrainTime / 2) << rate;
    EXPECT_LE(drain, milliseconds(250)) << rate;
  }
}

TEST_F(InflowOfALink, DoesNotShrinkWhenSendersHaveLittleToSend) {
  carry(100'000'000, false);
  const std::uint64_t share = inflow_.share();
  carry(1'000'000, false);
  EXPECT_EQ(inflow_.share(), share);
}

TEST_F(InflowOfALink, AtMostDoublesAfterABurst) {
  inflow_.add(4 << 20, false, now_);
  inflow_.add(4 << 20, false, now_);
  EXPECT_EQ(inflow_.share(), 2 * Inflow::kFirstLimit);
}

}  // namespace
}  // namespace landfall::test
