#include <set>

#include "property.hpp"
#include "transport/udp/credit.hpp"
#include "transport/udp/outbox.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

std::uint64_t any_first_number() {
  return *rc::gen::element<std::uint64_t>(100, 1U << 16, 1U << 31, 1ULL << 32) - between(0, 100);
}

RC_GTEST_PROP(Inbox, TakesEachNumberWithinReachOnce, (std::uint64_t seed)) {
  std::uint64_t missing = any_first_number();
  Inbox inbox(missing);
  std::set<std::uint64_t> seen;
  Random random(seed);
  for (int i = 0; i < 12'000; ++i) {
    const std::uint64_t number = missing + random.next() % (random.chance(0.9) ? 4 : kReach + 50);
    const Inbox::Novelty arrival = inbox.classify(number);
    RC_ASSERT((arrival == Inbox::Novelty::beyond_reach) == (number >= missing + kReach));
    RC_ASSERT((arrival == Inbox::Novelty::duplicate) == seen.contains(number));
    if (arrival != Inbox::Novelty::fresh) continue;
    RC_ASSERT(inbox.accept({.number = number}, {}) == (!seen.empty() && *seen.rbegin() > number));
    for (seen.insert(number); seen.contains(missing);) ++missing;
    RC_ASSERT(inbox.next() == missing);
    RC_ASSERT(inbox.classify(number) == Inbox::Novelty::duplicate);
  }
}

/// An outbox and the inbox of its peer. Each piece has its own number as its offset.
struct Pair {
  explicit Pair(std::uint64_t first) : outbox(first, pacer), inbox(first) {}

  std::uint64_t add(std::uint64_t number, bool is_ordered = false) {
    outbox.add({Kind::put, is_ordered ? kOrdered : Flag{}, {0, number}}, now,
               [&](std::uint64_t given, const Piece&) { EXPECT_EQ(given, number); });
    return number;
  }
  void arrive(std::uint64_t number) {
    const Header header{.number = number, .stamp = stamp_of(now)};
    if (inbox.classify(number) == Inbox::Novelty::fresh) inbox.accept(header, {now, now});
  }
  void probe() { inbox.notice({.stamp = stamp_of(now)}, {now, now}); }
  bool acknowledge() {
    Inbox::Bits words{};
    Datagram ack{{.feedback = inbox.report(now)}, {}};
    ack.payload = inbox.describe(ack.header, words);
    return outbox.acknowledge(ack, Path::echo_in(ack.header, now), now,
                              [&](const Piece& piece) { done.push_back(piece.address.offset); });
  }
  std::vector<std::uint64_t> resends() {
    std::vector<std::uint64_t> numbers;
    outbox.resend(now, [&](std::uint64_t number, const Piece& piece) {
      EXPECT_EQ(number, piece.address.offset) << "a resend keeps its number";
      numbers.push_back(number);
    });
    return numbers;
  }

  Time now = Time{} + std::chrono::hours(1);
  Pacer pacer;
  Outbox outbox;
  Inbox inbox;
  std::vector<std::uint64_t> done;
};

RC_GTEST_PROP(Outbox, ResendsOnlyWhatIsLostAndFinishesEachItemOnce, (std::uint64_t seed)) {
  const std::uint64_t first = any_first_number();
  const std::uint64_t end = first + between(1, 300);
  const auto is_ordered = [](std::uint64_t number) { return number % 5 == 0; };
  Pair pair(first);
  Random random(seed);
  std::vector<std::uint64_t> sending;
  for (std::uint64_t number = first; number < end; ++number) {
    sending.push_back(pair.add(number, is_ordered(number)));
  }
  for (int round = 0; round < 100 && !pair.outbox.empty(); ++round) {
    for (const std::uint64_t number : sending) {
      RC_ASSERT(pair.inbox.classify(number) == Inbox::Novelty::fresh);
      if (!random.chance(0.3)) pair.arrive(number);
    }
    pair.now += milliseconds(500);
    pair.probe();
    RC_ASSERT(pair.acknowledge());
    for (const std::uint64_t number : pair.done) {
      RC_ASSERT(pair.inbox.classify(number) == Inbox::Novelty::duplicate);
      RC_ASSERT(!is_ordered(number) || number < pair.inbox.next());
    }
    sending = pair.resends();
  }
  RC_ASSERT(pair.done.size() == end - first);
  RC_ASSERT(std::set(pair.done.begin(), pair.done.end()).size() == end - first);
}

TEST(Outbox, ResendsNothingToAPeerThatIsMerelySlow) {
  Pair pair(0);
  pair.add(0);
  pair.add(1);
  pair.arrive(0);
  pair.now += std::chrono::seconds(2);
  EXPECT_TRUE(pair.acknowledge());
  EXPECT_TRUE(pair.resends().empty());
}

TEST(Outbox, RefusesAnAcknowledgmentOfWhatWasNeverSent) {
  Pair pair(0);
  pair.add(0);
  pair.arrive(0);
  pair.arrive(1);
  EXPECT_FALSE(pair.acknowledge());
  EXPECT_TRUE(pair.done.empty());
}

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

}  // namespace
}  // namespace landfall::test
