#include <gtest/gtest.h>

#include "fake_node.hpp"
#include "transport/udp/ingress.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Time kStart = Time{} + std::chrono::hours(1);

TEST(PathLimits, AGuessExpiresAndHoldsLongerWhenItRecurs) {
  PathLimits paths{};
  paths.guess(1, {9000, false}, kStart);
  EXPECT_TRUE(paths.get(0, 9000, kStart).takes_trains);
  EXPECT_FALSE(paths.get(1, 9000, kStart + milliseconds(200)).takes_trains);
  EXPECT_TRUE(paths.get(1, 9000, kStart + milliseconds(500)).takes_trains);
  paths.guess(1, {9000, false}, kStart + milliseconds(500));
  EXPECT_FALSE(paths.get(1, 9000, kStart + milliseconds(1400)).takes_trains);
  paths.guess(1, {9000, false}, kStart + seconds(60));
  EXPECT_TRUE(paths.get(1, 9000, kStart + seconds(61)).takes_trains);
}

TEST(Fragments, OfSeveralSendsAddUpToOneDatagram) {
  FakeNode fake(0, 2);
  Egress egress(fake.node, 0, 0, fake.status.threads[0].counts, fake.uplink);
  Ingress ingress(fake.job, 1, 0, fake.status.threads[0].counts, egress.probes());
  fake.status.paths.learn(1, 600, fake.now);
  Message payload(1400);
  for (std::size_t i = 0; i < payload.size(); ++i) payload[i] = static_cast<std::byte>(i / 7);

  // Only one fragment of each send gets through.
  for (int sends = 1; sends < 100; ++sends) {
    egress.begin(fake.now);
    egress.send(1, {.kind = Kind::put, .flags = kEndsPut, .number = 5}, payload);
    const Sent first = FakeNode::take_pending(egress).front();
    Message bytes;
    append(bytes, bytes_of(first.header));
    append(bytes, first.payload);
    ASSERT_LE(bytes.size() + kIpAndUdpHeaders, 600);
    const std::optional<Datagram> whole = ingress.open(bytes);
    if (!whole) continue;
    EXPECT_GE(sends, 4);
    EXPECT_EQ(whole->header.flags, kEndsPut);
    EXPECT_TRUE(std::ranges::equal(whole->payload, payload));
    return;
  }
  FAIL() << "the datagram never became whole";
}

TEST(Fragments, OfAThousandSendersInTurnAllAddUp) {
  constexpr int kSenders = 1000;
  FakeNode fake(0, kSenders + 1);
  ProbeBudget probes;
  Ingress ingress(fake.job, 0, 0, fake.status.threads[0].counts, probes);
  int whole = 0;
  for (const std::uint16_t offset : {std::uint16_t{0}, std::uint16_t{kGrain}}) {
    Message part;
    append(part, bytes_of(Fragment{1, offset, 2 * kGrain}));
    part.resize(part.size() + kGrain);
    for (int sender = 1; sender <= kSenders; ++sender)
      whole += ingress.open(fake.sealed(sender, 0, {.kind = Kind::put, .flags = kFragment}, part))
                   ? 1
                   : 0;
  }
  EXPECT_EQ(whole, kSenders);
}

/// Offers 20 datagrams every 25 ms, of which `lost` are lost. Returns when it has finished.
Time offer(Pacer& pacer, Time now, int samples, int lost) {
  for (int sample = 0; sample < samples; ++sample) {
    for (int datagram = 0; datagram < 20; ++datagram) {
      if (pacer.admits(now)) pacer.on_send(1000, now);
    }
    now += milliseconds(25);
    if (lost != 0) pacer.on_lost_resend();
    pacer.on_outcomes(20 - lost, lost, now);
  }
  return now;
}

TEST(Pacer, IgnoresRandomLossAndOneCut) {
  Pacer pacer;
  offer(pacer, offer(pacer, offer(pacer, kStart, 100, 3), 2, 20), 1, 0);
  EXPECT_EQ(pacer.rate(), 0);
}

TEST(Pacer, IgnoresAnOverflowWhoseResendsArrive) {
  Pacer pacer;
  for (int sample = 1; sample <= 20; ++sample)
    pacer.on_outcomes(2, 18, kStart + sample * milliseconds(25));
  EXPECT_EQ(pacer.rate(), 0);
}

TEST(Pacer, FallsBelowADatagramARoundTripAndThenLetsGo) {
  Pacer pacer;
  const Time congested = offer(pacer, kStart, 20, 18);
  EXPECT_GT(pacer.rate(), 0);
  EXPECT_LT(pacer.rate(), 10'000);
  offer(pacer, congested, 60, 0);
  EXPECT_EQ(pacer.rate(), 0);
}

TEST(Egress, KeepsToASmallRouteAtACrawl) {
  FakeNode fake(0, 2);
  Egress egress(fake.node, 0, 0, fake.status.threads[0].counts, fake.uplink);
  const Time now = offer(egress.pacer(), fake.now, 20, 18);
  ASSERT_TRUE(egress.pacer().is_crawling());
  fake.status.paths.learn(1, 600, now);
  egress.begin(now);
  EXPECT_EQ(egress.max_payload(1), max_payload(600));
  egress.on_black_hole(1, {max_payload(600), true}, milliseconds(1));
  EXPECT_EQ(fake.status.paths.get(1, fake.job.mtu, now).mtu, 600);
}

TEST(EmulatedLink, ProbesFollowTheDataButDoNotCrowdItOut) {
  const Uplink uplink{{.rate = 1'000'000}};
  std::atomic<Time> busy_until;
  EmulatedLink link(uplink, busy_until, 0, 0);
  const Message payload(1000);
  const Outgoing data{{.kind = Kind::put}, payload};
  link.begin(kStart);
  link.send(data);
  for (int probe = 0; probe < 1000; ++probe) link.send({{.kind = Kind::probe}, {}});
  link.send(data);
  EXPECT_TRUE(link.pending().empty());
  link.begin(kStart + milliseconds(50));
  ASSERT_EQ(link.pending().size(), 1002);
  EXPECT_EQ(link.pending().front().header.kind, Kind::put);
  EXPECT_EQ(link.pending().back().header.kind, Kind::put);
}

TEST(ProbeBudget, OnlyAnswersPayForMoreThanABurst) {
  ProbeBudget budget;
  int sent = 0;
  while (sent < 1000 && budget.take_small(kStart)) ++sent;
  EXPECT_LT(sent, 40);
  budget.on_answer(1, false);
  EXPECT_TRUE(budget.take_small(kStart));
  EXPECT_FALSE(budget.take_small(kStart));
}

TEST(ProbeBudget, APausedNodeTakesOnlyOneTurn) {
  ProbeBudget budget;
  const Time next = kStart + milliseconds(250);
  EXPECT_TRUE(budget.take_full(10, 1, kStart, next));
  EXPECT_FALSE(budget.take_full(11, 1, kStart, next));
  EXPECT_TRUE(budget.take_full(20, 2, kStart, next));
  EXPECT_FALSE(budget.take_full(30, 3, kStart, next));
  budget.on_answer(20, true);
  EXPECT_TRUE(budget.take_full(30, 3, kStart, next));
}

TEST(ProbeBudget, SpentWaitsHoldUpNoOther) {
  ProbeBudget budget;
  const Time next = kStart + milliseconds(250);
  for (int peer = 10; peer < 20; ++peer) {
    EXPECT_TRUE(budget.take_full(peer, 1, kStart, next));
    EXPECT_FALSE(budget.take_full(20, 1, kStart, next));
    EXPECT_FALSE(budget.take_full(20, 1, kStart, next, Stake::spent_vote));
    EXPECT_TRUE(budget.take_full(peer, 1, kStart, next, Stake::spent_vote));
  }
}

}  // namespace
}  // namespace landfall::test
