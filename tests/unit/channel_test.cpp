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
    const Inbox::Arrival arrival = inbox.classify(number);
    RC_ASSERT((arrival == Inbox::Arrival::beyond_reach) == (number >= missing + kReach));
    RC_ASSERT((arrival == Inbox::Arrival::duplicate) == seen.contains(number));
    if (arrival != Inbox::Arrival::fresh) continue;
    RC_ASSERT(inbox.accept({.number = number}) == (!seen.empty() && *seen.rbegin() > number));
    for (seen.insert(number); seen.contains(missing);) ++missing;
    RC_ASSERT(inbox.next() == missing);
    RC_ASSERT(inbox.classify(number) == Inbox::Arrival::duplicate);
  }
}

/// An outbox and the inbox of its peer. Each item is its own number.
struct Pair {
  explicit Pair(std::uint64_t first) : outbox(first, milliseconds(1)), inbox(first) {}

  void arrive(std::uint64_t number) {
    const Header header{.number = number, .stamp = stamp_of(now)};
    if (inbox.classify(number) == Inbox::Arrival::fresh) inbox.accept(header);
  }
  void probe() { inbox.notice({.stamp = stamp_of(now)}); }
  bool acknowledge() {
    std::array<std::uint64_t, kReach / 64 + 1> words{};
    Datagram ack;
    ack.payload = inbox.describe(ack.header, words);
    return outbox.acknowledge(ack, now, [&](std::uint64_t item) { done.push_back(item); });
  }
  std::vector<std::uint64_t> resends() {
    std::vector<std::uint64_t> numbers;
    outbox.resend(now, [&](std::uint64_t number, std::uint64_t item) {
      EXPECT_EQ(number, item) << "a resend keeps its number";
      numbers.push_back(number);
    });
    return numbers;
  }

  Time now = Time{} + std::chrono::hours(1);
  Outbox<std::uint64_t> outbox;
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
    sending.push_back(pair.outbox.add(number, is_ordered(number), pair.now));
  }
  for (int round = 0; round < 100 && !pair.outbox.empty(); ++round) {
    for (const std::uint64_t number : sending) {
      RC_ASSERT(pair.inbox.classify(number) == Inbox::Arrival::fresh);
      if (!random.chance(0.3)) pair.arrive(number);
    }
    pair.now += milliseconds(500);
    pair.probe();
    RC_ASSERT(pair.acknowledge());
    for (const std::uint64_t number : pair.done) {
      RC_ASSERT(pair.inbox.classify(number) == Inbox::Arrival::duplicate);
      RC_ASSERT(!is_ordered(number) || number < pair.inbox.next());
    }
    sending = pair.resends();
  }
  RC_ASSERT(pair.done.size() == end - first);
  RC_ASSERT(std::set(pair.done.begin(), pair.done.end()).size() == end - first);
}

TEST(Outbox, ResendsNothingToAPeerThatIsMerelySlow) {
  Pair pair(0);
  pair.outbox.add(0, false, pair.now);
  pair.outbox.add(1, false, pair.now);
  pair.arrive(0);
  pair.now += std::chrono::seconds(2);
  EXPECT_TRUE(pair.acknowledge());
  EXPECT_TRUE(pair.resends().empty());
}

TEST(Outbox, RefusesAnAcknowledgmentOfWhatWasNeverSent) {
  Pair pair(0);
  pair.outbox.add(0, false, pair.now);
  pair.arrive(0);
  pair.arrive(1);
  EXPECT_FALSE(pair.acknowledge());
  EXPECT_TRUE(pair.done.empty());
}

RC_GTEST_PROP(Credit, NeverPromisesMoreThanTheBufferAndServesEverybody, (std::uint64_t seed)) {
  const int nodes = between<int>(2, 64);
  const std::uint64_t buffer = between(200'000, 8'000'000);
  Credit credit(buffer, nodes);
  Random random(seed);
  std::vector<std::uint64_t> wanted(nodes);
  for (int node = 1; node < nodes; ++node) {
    credit.on_demand(node, wanted[node] = random.next() % 1'000'000);
  }
  for (std::uint64_t promised = 1; promised != 0;) {
    while (credit.grant() >= 0) continue;
    promised = 0;
    for (int node = 1; node < nodes; ++node) {
      const std::uint64_t received = credit.received(node);
      const std::uint64_t limit = std::max(credit.granted(node), received + credit.standing());
      const std::uint64_t in_flight = std::min(limit, wanted[node]) - received;
      promised += in_flight;
      if (random.chance(0.5)) credit.on_receive(node, in_flight);
    }
    RC_ASSERT(promised <= buffer);
  }
  for (int node = 1; node < nodes; ++node) RC_ASSERT(credit.has_all(node));
}

TEST(Credit, FollowsADemandPastItsThirtyTwoBits) {
  constexpr std::uint64_t kBefore = (std::uint64_t{1} << 32) - 10;
  Credit credit(1 << 20, 2);
  credit.on_demand(1, kBefore);
  credit.on_receive(1, kBefore);
  credit.on_short_demand(1, static_cast<std::uint32_t>(kBefore - 500));
  EXPECT_TRUE(credit.has_all(1)) << "a stale demand asks for nothing";
  credit.on_short_demand(1, 20);
  credit.on_receive(1, 29);
  EXPECT_FALSE(credit.has_all(1));
  credit.on_receive(1, 1);
  EXPECT_TRUE(credit.has_all(1));
}

}  // namespace
}  // namespace landfall::test
