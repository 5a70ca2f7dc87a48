#include "transport/fabric/rings.hpp"

#include <gmock/gmock.h>

#include <numeric>

namespace landfall {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Numbers = std::vector<std::uint64_t>;

constexpr std::uint64_t kCredit = 256 << 10;
/// With its header, a datagram takes a quarter of the smallest ring.
constexpr std::array<std::byte, 3968> kPayload = {};

/// Keeps its writes until the test moves them.
struct HeldCard final : FabricCard {
  explicit HeldCard(std::size_t size) : bytes(size) {}

  std::span<std::byte> memory() override { return bytes; }
  bool write(const Write& write) override {
    ++offers;
    if (!refuses) writes.push_back(write);
    return !refuses;
  }
  std::span<const Event> poll() override { return polled = std::exchange(events, {}); }
  bool can_connect_anew() const override { return true; }
  void open_spare() override { ++spares; }
  bool write_anew(const Write& write, bool /*with_small_packets*/) override {
    if (spares == 0 || !connects) return false;
    std::ranges::move(std::exchange(writes, {write}), std::back_inserter(abandoned));
    return true;
  }
  void close_spares() override { spares = 0; }

  std::vector<std::byte> bytes;
  std::vector<Write> abandoned;
  std::vector<Write> writes;
  std::vector<Event> events;
  std::vector<Event> polled;
  bool refuses = false;
  int offers = 0;
  bool connects = true;
  int spares = 0;
};

struct End {
  explicit End(int self) : card(layout.memory_bytes()), rings(card, layout, self, kCredit) {}

  void send(std::uint64_t number, Bytes payload = kPayload) {
    const Header header{.number = number, .length = static_cast<std::uint16_t>(payload.size())};
    rings.send(std::array{Outgoing{.header = header, .payload = payload, .peer = 1}}, now);
  }
  Numbers pass() {
    Numbers numbers;
    for (Bytes bytes : rings.receive(now))
      numbers.push_back(take<Header>(bytes).value_or(Header{}).number);
    rings.send({}, now);
    return numbers;
  }
  void land(const FabricCard::Write& write, End& target) {
    std::memcpy(&target.card.bytes[write.to], &card.bytes[write.from], write.bytes);
    target.card.events.push_back({.label = write.label});
  }
  void complete(const FabricCard::Write& write) {
    card.events.push_back(
        {FabricCard::Event::Kind::sent, write.peer, write.label, {}, write.connection});
  }
  void deliver_all(End& target) {
    for (const FabricCard::Write& write : std::exchange(card.writes, {})) {
      land(write, target);
      complete(write);
    }
  }

  RingLayout layout{2, 16 << 10};
  HeldCard card;
  Rings rings;
  Time now{std::chrono::seconds(1)};
};

class RingsTest : public testing::Test {
 protected:
  void send(std::uint64_t count) {
    for (std::uint64_t number = 0; number < count; ++number) writer_.send(number);
  }
  void renew() {
    writer_.rings.renew(1, writer_.now);
    writer_.pass();
  }
  /// The card's events are read only afterwards.
  void renew_at_once() {
    writer_.rings.renew(1, writer_.now);
    writer_.rings.send({}, writer_.now);
  }
  Numbers drain() {
    Numbers all;
    do {
      writer_.deliver_all(reader_);
      std::ranges::copy(reader_.pass(), std::back_inserter(all));
      reader_.deliver_all(writer_);
      writer_.pass();
    } while (!writer_.card.writes.empty());
    return all;
  }

  End writer_{0};
  End reader_{1};
};

TEST_F(RingsTest, GoRoundUntilEveryCountOfALabelHasWrapped) {
  Numbers wanted(100);
  std::iota(wanted.begin(), wanted.end(), 0);
  for (int round = 0; round < 200; ++round) {
    send(wanted.size());
    ASSERT_EQ(drain(), wanted);
  }
}

TEST_F(RingsTest, ReturnNothingBeyondAFrameThatHasYetToLand) {
  send(5);
  const std::vector writes = std::exchange(writer_.card.writes, {});
  ASSERT_EQ(writes.size(), 4);
  for (const int index : {3, 2, 1, 2}) writer_.land(writes[index], reader_);
  EXPECT_THAT(reader_.pass(), ElementsAre(3, 2, 1));
  EXPECT_THAT(reader_.card.writes, IsEmpty());

  writer_.land(writes[0], reader_);
  for (const FabricCard::Write& write : writes) writer_.complete(write);
  EXPECT_THAT(drain(), ElementsAre(0, 4));
}

TEST_F(RingsTest, ALateWriteCannotChangeWhatWasReceived) {
  send(1);
  writer_.deliver_all(reader_);
  const Bytes datagram = reader_.rings.receive(reader_.now)[0];
  std::ranges::fill(reader_.card.bytes, std::byte{0xee});
  EXPECT_TRUE(std::ranges::equal(datagram.subspan(sizeof(Header)), kPayload));
}

TEST_F(RingsTest, SpoiltFramesAreReturnedLikeOthers) {
  send(5);
  writer_.deliver_all(reader_);
  std::ranges::fill(reader_.card.bytes, std::byte{0xff});
  EXPECT_THAT(drain(), testing::Contains(4));
}

TEST_F(RingsTest, PileUpLittleForAPeerThatDoesNotRead) {
  for (std::uint64_t number = 0; number < 100'000; ++number) writer_.send(number, {});
  EXPECT_LE(writer_.card.writes.size(), 8);
  EXPECT_THAT(drain().size() * sizeof(Header),
              testing::AllOf(testing::Ge(4 * kCredit), testing::Le(5 * kCredit)));
}

TEST_F(RingsTest, OfferARefusedWriteEverMoreRarely) {
  writer_.card.refuses = true;
  send(1);
  for (const Time end = writer_.now + std::chrono::seconds(1); writer_.now < end;) {
    writer_.pass();
    ASSERT_NE(writer_.now = writer_.rings.deadline(), kNever);
    writer_.pass();
  }
  EXPECT_LT(writer_.card.offers, 60);
  writer_.card.refuses = false;
  writer_.now = writer_.rings.deadline();
  EXPECT_THAT(drain(), ElementsAre(0));
  EXPECT_EQ(writer_.rings.deadline(), kNever);
}

TEST_F(RingsTest, WriteNothingMoreAfterAFailure) {
  writer_.card.connects = false;
  send(1);
  writer_.card.events.push_back({FabricCard::Event::Kind::failed, 1, 0, "no route"});
  writer_.pass();
  send(1);
  EXPECT_EQ(writer_.card.offers, 1);
  ASSERT_NE(writer_.rings.failure(1), nullptr);
  EXPECT_EQ(writer_.rings.failure(1)->reason, "no route");
}

TEST_F(RingsTest, ARenewalDeliversWhatHasFailedOnce) {
  send(6);
  writer_.land(writer_.card.writes[0], reader_);
  writer_.card.events.push_back({FabricCard::Event::Kind::failed, 1, 0, "no route"});
  writer_.pass();
  renew();
  EXPECT_THAT(drain(), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(RingsTest, ARenewalRepeatsAReturnThatIsStuck) {
  send(5);
  writer_.deliver_all(reader_);
  EXPECT_THAT(reader_.pass(), ElementsAre(0, 1, 2, 3));
  writer_.pass();
  renew();
  EXPECT_THAT(drain(), ElementsAre(4));
  EXPECT_EQ(reader_.card.abandoned.size(), 1);
}

TEST_F(RingsTest, AnAbandonedWritesCompletionFreesNoCells) {
  send(5);
  writer_.deliver_all(reader_);
  renew_at_once();
  const std::vector repeated = std::exchange(writer_.card.writes, {});
  ASSERT_EQ(repeated.size(), 6);  // A greeting, four frames that fill the ring, and a return.
  EXPECT_THAT(reader_.pass(), ElementsAre(0, 1, 2, 3));
  reader_.deliver_all(writer_);
  writer_.pass();
  EXPECT_THAT(writer_.card.writes, IsEmpty());

  for (const FabricCard::Write& write : repeated) writer_.complete(write);
  EXPECT_THAT(drain(), ElementsAre(4));
}

TEST_F(RingsTest, AnAbandonedWritesFailureSparesTheNewConnection) {
  send(1);
  writer_.card.events.push_back({FabricCard::Event::Kind::failed, 1, 0, "no route"});
  renew_at_once();
  EXPECT_THAT(drain(), ElementsAre(0));
  EXPECT_EQ(writer_.rings.failure(1), nullptr);
}

TEST_F(RingsTest, AnAbandonedWriteMayLandWhenItsLabelHasWrapped) {
  send(4);
  const FabricCard::Write frame = writer_.card.writes[1];
  writer_.deliver_all(reader_);
  reader_.pass();
  const FabricCard::Write word = reader_.card.writes[0];
  const auto stray = [](const End& source, const FabricCard::Write& write, End& target) {
    return [&target, write, bytes = source.card.bytes] {
      std::memcpy(&target.card.bytes[write.to], &bytes[write.from], write.bytes);
      target.card.events.push_back({.label = write.label});
    };
  };
  const auto land_frame = stray(writer_, frame, reader_);
  const auto land_return = stray(reader_, word, writer_);
  renew();
  drain();
  for (int round = 0; round < 3000; ++round) {
    land_frame();
    ASSERT_THAT(reader_.pass(), IsEmpty());
    send(6);
    for (const FabricCard::Write& write : writer_.card.writes) writer_.complete(write);
    const std::vector writes = std::exchange(writer_.card.writes, {});
    land_return();
    writer_.pass();
    ASSERT_THAT(writer_.card.writes, IsEmpty());
    for (const FabricCard::Write& write : writes) writer_.land(write, reader_);
    ASSERT_THAT(drain(), ElementsAre(0, 1, 2, 3, 4, 5));
  }
}

TEST_F(RingsTest, KeepSparesOnlyDuringARenewal) {
  writer_.card.connects = false;
  writer_.pass();
  EXPECT_EQ(writer_.card.spares, 0);
  renew();
  int most = 0;
  while (writer_.rings.deadline() != kNever) {
    most = std::max(most, writer_.card.spares);
    writer_.now = writer_.rings.deadline();
    writer_.pass();
  }
  EXPECT_EQ(most, 10);
  EXPECT_EQ(writer_.card.spares, 0);
}

TEST(RingLayout, TakesUnder11MiBForEachRankUpTo256Nodes) {
  const auto job = std::make_unique<JobMap>();
  job->socket_bytes = 4 << 20;
  for (job->nodes = 1; job->nodes <= 256; ++job->nodes) {
    job->ranks = 16 * job->nodes;
    for (job->lanes = 1; job->lanes <= kMaxLanes; ++job->lanes)
      ASSERT_LT(job->lanes * RingLayout(*job).memory_bytes() / 16, 11 << 20);
  }
}

}  // namespace
}  // namespace landfall
