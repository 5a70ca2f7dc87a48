#include <numeric>
#include <set>

#include "property.hpp"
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
  explicit Pair(std::uint64_t first) : outbox(first, pacer, routes), inbox(first) {}

  std::uint64_t add(std::uint64_t number, bool is_ordered = false) {
    outbox.add({Kind::put, is_ordered ? kOrdered : Flag{}, {0, number}}, {}, now,
               [&](std::uint64_t given, const Piece&) { EXPECT_EQ(given, number); });
    return number;
  }
  void arrive(std::uint64_t number) {
    const Header header{.number = number, .stamp = stamp_of(now)};
    if (inbox.classify(number) == Inbox::Novelty::fresh) inbox.accept(header, {now, now});
  }
  void probe() { inbox.notice({.stamp = stamp_of(now)}, {now, now}); }
  bool acknowledge() {
    return acknowledge([&](const Piece& piece) { done.push_back(piece.address.offset); });
  }
  bool acknowledge(const std::function<void(const Piece&)>& on_done) {
    Inbox::Bits words{};
    Datagram ack{{.feedback = inbox.report(now)}, {}};
    ack.payload = inbox.describe(ack.header, words);
    return outbox.acknowledge(ack, Path::echo_in(ack.header, now), now, on_done);
  }
  std::vector<std::uint64_t> resends() {
    std::vector<std::uint64_t> numbers;
    outbox.resend(now,
                  [&](std::uint64_t number, const Piece& piece, const Outbox::Resend& /*how*/) {
                    EXPECT_EQ(number, piece.address.offset) << "a resend keeps its number";
                    numbers.push_back(number);
                    return piece.payload().size();
                  });
    return numbers;
  }

  Time now = Time{} + std::chrono::hours(1);
  Pacer pacer;
  Links links{};
  LinkEvidence evidence{};
  RailBalancer balancer{links, evidence, 1, 0};
  Routes routes{balancer, 1};
  Outbox outbox;
  Inbox inbox;
  std::vector<std::uint64_t> done;
};

TEST(Outbox, CountsSilenceFromWhenAStragglerLeft) {
  Pair pair(0);
  Path& path = pair.outbox.path();
  path.begin_waiting(pair.now);
  pair.add(0);
  pair.add(1);
  for (int beat = 0; beat < 20; ++beat) path.take_probe(pair.now += milliseconds(100));
  pair.arrive(0);
  pair.acknowledge();
  EXPECT_EQ(pair.done.size(), 1);
  EXPECT_GE(path.silence(pair.now), milliseconds(1900));
}

TEST(Path, CountsNoSilenceForTheTimeInWhichItWasNotAllowedToAsk) {
  constexpr milliseconds kPeriod(250);
  Time now = Time{} + std::chrono::hours(1);
  Path path;
  path.begin_waiting(now);
  for (int turn = 0; turn < 8; ++turn) {
    ASSERT_EQ(path.take_probe(now += kPeriod), Path::Probe::full);
    path.on_refused(now);
  }
  ASSERT_EQ(path.take_probe(now += kPeriod), Path::Probe::full);
  EXPECT_EQ(path.silence(now), kPeriod);
}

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

RC_GTEST_PROP(Outbox, SplitsRunsSoThatEachByteIsResentOnlyIfLostAndFinishedOnce,
              (std::uint64_t seed)) {
  constexpr std::uint16_t kCut = 32;
  Random random(seed);
  const std::uint64_t first = any_first_number();
  Pair pair(first);
  const std::vector<std::byte> block = noise(between<std::size_t>(1, 300) * kCut, seed);
  std::vector<std::uint64_t> sending(block.size() / kCut);
  std::iota(sending.begin(), sending.end(), first);
  std::uint64_t cost = 0;
  for (std::size_t at = 0; at < block.size();) {
    const std::size_t bytes = std::min(block.size() - at, (1 + random.next() % 64) * kCut);
    Piece run{.address = {9, at},
              .data = Bytes(block).subspan(at, bytes),
              .count = static_cast<std::uint8_t>(bytes / kCut),
              .cut = kCut};
    cost += cost_of(run);
    pair.outbox.add(std::move(run), {}, pair.now, [](std::uint64_t, const Piece&) {});
    at += bytes;
  }
  std::vector<int> finished(sending.size());
  for (int round = 0; round < 100 && !pair.outbox.empty(); ++round) {
    for (const std::uint64_t number : std::exchange(sending, {})) {
      RC_ASSERT(pair.inbox.classify(number) == Inbox::Novelty::fresh);
      if (!random.chance(0.1)) pair.arrive(number);
    }
    pair.now += milliseconds(100);
    pair.probe();
    pair.acknowledge([&](const Piece& run) {
      cost -= cost_of(run);
      for (int i = 0; i < run.count; ++i) ++finished.at(run.address.offset / kCut + i);
    });
    pair.outbox.resend(
        pair.now, [&](std::uint64_t number, const Piece& piece, const Outbox::Resend& /*how*/) {
          RC_ASSERT(piece.address.offset == (number - first) * kCut);
          RC_ASSERT(std::ranges::equal(piece.payload(),
                                       Bytes(block).subspan(piece.address.offset, kCut)));
          sending.push_back(number);
          return kCut;
        });
  }
  RC_ASSERT(finished == std::vector(finished.size(), 1));
  RC_ASSERT(cost == 0U);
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

}  // namespace
}  // namespace landfall::test
