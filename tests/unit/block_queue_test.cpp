#include "transport/udp/block_queue.hpp"

#include "property.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t kPayload = 1376;

Piece take_front(BlockQueue& queue) {
  Piece piece = queue.front(kPayload);
  queue.advance(piece);
  return piece;
}

RC_GTEST_PROP(BlockQueue, SendsEachByteOnceAndIsEagerOnlyForClosedTargets, (std::uint64_t seed)) {
  constexpr int kTargets = 4;
  Random random(seed);
  BlockQueue queue(9);
  std::vector<std::vector<std::byte>> blocks(between(1, 20));
  std::uint64_t cost = 0;
  for (std::uint32_t source = 0; source < blocks.size(); ++source) {
    blocks[source] = noise(1 + random.next() % 10'000, source);
    cost += queue.push({1, static_cast<std::uint16_t>(source % kTargets), source, blocks[source]});
  }
  std::vector<std::vector<std::byte>> landed(blocks.size());
  Targets open;
  while (queue.has_work()) {
    if (random.chance(0.1)) queue.on_open(open.set(random.next() % kTargets));
    RC_ASSERT(queue.cost() == cost);
    const Piece piece = take_front(queue);
    const auto [region, offset, source, target, held] = piece.address;
    RC_ASSERT(region == 9U && target == source % kTargets && offset == landed[source].size());
    RC_ASSERT(piece.data.size() <= kPayload);
    RC_ASSERT(((piece.flags & kEager) == 0) == open[target]);
    append(landed[source], piece.data);
    cost -= cost_of(piece);
  }
  RC_ASSERT(landed == blocks);
  RC_ASSERT(cost == 0U);
}

TEST(BlockQueue, TilesKeepABlockThatIsHalfSentAndServeFourTargetsAtATime) {
  struct Reader final : BlockReader {
    bool read(std::span<const Bytes> /*parts*/, std::byte* /*into*/) override { return false; }
  } reader;
  const std::vector<std::byte> bytes(8192);
  BlockQueue queue(9);
  queue.on_all_open();
  for (std::uint32_t block = 0; block < 16; ++block)
    queue.push({1, static_cast<std::uint16_t>(block % 8), block / 8, bytes, &reader});
  std::array<std::size_t, 16> sent{};
  std::vector<std::uint32_t> ended;
  while (queue.has_work()) {
    if (sent[4] != 0) queue.tile();
    const Piece piece = take_front(queue);
    const std::uint32_t block = 8 * piece.address.source + piece.address.target;
    EXPECT_EQ(piece.address.offset, sent[block]);
    sent[block] += piece.data.size();
    if (sent[block] == bytes.size()) ended.push_back(block);
  }
  const std::vector<std::uint32_t> tiled{0, 1, 2, 3, 8, 9, 10, 11, 4, 5, 6, 7, 12, 13, 14, 15};
  EXPECT_EQ(ended, tiled);
}

TEST(BlockQueue, BlocksForOpenTargetsPassThoseThatWait) {
  const std::vector<std::byte> bytes(100);
  BlockQueue queue(9);
  for (const std::uint16_t target : {0, 1}) queue.push({1, target, 0, bytes});
  queue.has_asked = true;
  EXPECT_FALSE(queue.has_work());
  EXPECT_TRUE(queue.awaits_first_notice());
  queue.on_open(Targets().set(1));
  EXPECT_FALSE(queue.awaits_first_notice());
  EXPECT_EQ(take_front(queue).address.target, 1);
  EXPECT_FALSE(queue.has_work());
  EXPECT_EQ(queue.ready_cost(), 0) << "what waits asks for no credit";
  queue.on_all_open();
  EXPECT_EQ(take_front(queue).address.target, 0);
  EXPECT_EQ(queue.cost(), 0);
}

TEST(BlockQueue, OnlyWhatExceedsThePeersDataIsInFlight) {
  const std::vector<std::byte> bytes(1000);
  BlockQueue queue(9);
  queue.on_all_open();
  const std::uint64_t cost = queue.push({1, 0, 0, bytes});
  queue.push({1, 0, 1, bytes});
  EXPECT_FALSE(queue.owes_reply());
  queue.on_received(cost);
  EXPECT_TRUE(queue.owes_reply());
  take_front(queue);
  EXPECT_FALSE(queue.owes_reply());
  take_front(queue);
  EXPECT_EQ(queue.answered(), cost);
  queue.on_received(cost);
  EXPECT_EQ(queue.answered(), 2 * cost);
  queue.on_acknowledged(2 * cost);
  EXPECT_EQ(queue.answered(), 0);
}

TEST(BlockQueue, EagerDataForASilentPeerLeavesTheWindow) {
  const std::vector<std::byte> bytes(1000);
  BlockQueue queue(9);
  const std::uint64_t cost = queue.push({1, 0, 0, bytes});
  take_front(queue);
  EXPECT_EQ(queue.eager_cost(), cost);
  EXPECT_EQ(queue.answered(), 0);
  queue.on_silence();
  EXPECT_EQ(queue.answered(), cost);
}

}  // namespace
}  // namespace landfall::test
