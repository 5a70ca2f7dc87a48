#include "fake_node.hpp"
#include "property.hpp"

namespace landfall::test {
namespace {

/// The lane of node 0, handed datagrams from node 1.
class LaneHandler : public testing::Test {
 protected:
  /// Returns all that the lane sends in the next few milliseconds.
  std::vector<Sent> hand(Header header, Bytes payload = {}) {
    return settle(fake_.pass(lane_, {fake_.sealed(1, 0, header, payload)}));
  }
  std::vector<Sent> settle(std::vector<Sent> sent = {}) {
    for (int i = 0; i < 10; ++i) {
      fake_.now += std::chrono::milliseconds(1);
      std::ranges::move(fake_.pass(lane_), std::back_inserter(sent));
    }
    return sent;
  }
  /// The first missing number, or -1 if nothing was acknowledged.
  static std::int64_t acknowledged(const std::vector<Sent>& sent) {
    const std::vector<Sent> acks = of_kind(Kind::ack, sent);
    return acks.empty() ? -1 : static_cast<std::int64_t>(acks.back().header.feedback.next);
  }
  /// From a peer that has seen all that was sent so far, and gives ample credit.
  Header ack_of(std::uint64_t next) const {
    return {.kind = Kind::ack,
            .feedback = {.next = next,
                         .limits = 1 << 19,
                         .echo = stamp_of(fake_.now),
                         .flags = Feedback::kHasEcho}};
  }
  void SetUp() override { hand(ack_of(0)); }
  std::uint64_t& word(std::uint64_t offset = 0) {
    return *reinterpret_cast<std::uint64_t*>(&rank_.memory[offset]);
  }

  const std::uint64_t seven_ = 7;
  const std::uint64_t nine_ = 9;
  FakeNode fake_{0, 2};
  FakeNode::Rank& rank_ = fake_.ranks[0];
  const Counts& counts_ = fake_.status.threads[0].counts;
  Lane lane_{fake_.node, 0, fake_.uplink};
};

TEST_F(LaneHandler, ADuplicateIsAcknowledgedButNeverWrittenAgain) {
  EXPECT_EQ(acknowledged(hand({.kind = Kind::put}, bytes_of(seven_))), 1);
  EXPECT_EQ(std::exchange(word(), 0), 7);
  EXPECT_EQ(acknowledged(hand({.kind = Kind::put}, bytes_of(seven_))), 1);
  EXPECT_EQ(word(), 0);
  EXPECT_EQ(counts_.duplicates.get(), 1);
}

TEST_F(LaneHandler, OnlyAnOrderedPutWaitsForTheGapBelowIt) {
  hand({.kind = Kind::put, .flags = kOrdered, .number = 2}, bytes_of(nine_));
  EXPECT_EQ(acknowledged(
                hand({.kind = Kind::put, .number = 1, .address = {.offset = 8}}, bytes_of(nine_))),
            0);
  EXPECT_EQ(word(0), 0);
  EXPECT_EQ(word(8), 9);
  EXPECT_EQ(acknowledged(hand({.kind = Kind::put, .number = 0}, bytes_of(seven_))), 3);
  EXPECT_EQ(word(0), 9);
  EXPECT_EQ(counts_.reordered.get(), 2);
}

TEST_F(LaneHandler, ADuplicateAtomicIsRunAndAnsweredOnce) {
  word() = 5;
  const Operands add{.operand = 2, .bytes = 8, .operation = Atomic::add, .fetches = 1};
  const std::vector<Sent> replies =
      of_kind(Kind::reply, hand({.kind = Kind::atomic}, bytes_of(add)));
  ASSERT_EQ(replies.size(), 1);
  EXPECT_TRUE(std::ranges::equal(replies[0].payload, bytes_of(std::uint64_t{5})));
  EXPECT_TRUE(of_kind(Kind::reply, hand({.kind = Kind::atomic}, bytes_of(add))).empty());
  EXPECT_EQ(word(), 7);
}

TEST_F(LaneHandler, OneSidedCallsReachNothingBeyondTheHeap) {
  const Message before = rank_.snapshot();
  const Operands read{.bytes = 8};
  hand({.kind = Kind::put, .address = {.offset = FakeNode::kHeapBytes - 7}}, bytes_of(nine_));
  hand({.kind = Kind::put, .number = kReach}, bytes_of(nine_));
  hand({.kind = Kind::atomic, .address = {.offset = 4}},
       bytes_of(Operands{.operand = 1, .bytes = 8}));
  const Header get{.kind = Kind::get, .address = {.offset = FakeNode::kHeapBytes}};
  EXPECT_TRUE(of_kind(Kind::reply, hand(get, bytes_of(read))).empty());
  EXPECT_EQ(counts_.rejected.get(), 4);
  EXPECT_TRUE(rank_.snapshot() == before);
}

TEST_F(LaneHandler, ALostPutIsSentAgainFromStagingAndFlushedByItsAcknowledgment) {
  word() = 7;
  rank_.put(2, 64, bytes_of(word()));
  word() = 0;
  EXPECT_EQ(of_kind(Kind::put, settle()).size(), 1);
  fake_.now += std::chrono::milliseconds(200);

  const std::vector<Sent> again = of_kind(Kind::put, hand(ack_of(0)));
  ASSERT_EQ(again.size(), 1);
  EXPECT_EQ(again[0].header.number, 0);
  EXPECT_TRUE(std::ranges::equal(again[0].payload, bytes_of(seven_)));
  rank_.one_sided.reap();
  EXPECT_FALSE(rank_.one_sided.is_flushed(2));
  EXPECT_TRUE(rank_.one_sided.is_flushed(3));

  const std::uint64_t mark = rank_.one_sided.mark();
  rank_.put(2, 64, bytes_of(nine_));
  EXPECT_FALSE(rank_.one_sided.is_flushed(2, mark));
  hand(ack_of(1));
  rank_.one_sided.reap();
  EXPECT_TRUE(rank_.one_sided.is_flushed(2, mark));
  EXPECT_FALSE(rank_.one_sided.is_all_flushed());
}

TEST_F(LaneHandler, FlagsDoNotBreakUpATrainOfBlocks) {
  const Message block(1024);
  for (const int target : {2, 3}) {
    rank_.put(target, 64, block);
    rank_.one_sided.fence(target);
    rank_.put(target, 0, bytes_of(seven_));
  }
  rank_.one_sided.fence(3);
  rank_.put(3, 64, block);
  std::vector<std::size_t> sizes;
  for (const Sent& sent : of_kind(Kind::put, fake_.pass(lane_))) {
    EXPECT_EQ(sent.header.number, sizes.size());
    sizes.push_back(sent.payload.size());
  }
  // The last block is fenced from a flag, and so stays behind it.
  EXPECT_EQ(sizes, (std::vector<std::size_t>{1024, 1024, 8, 8, 1024}));
}

TEST_F(LaneHandler, ASmallPutPassesTheLargePutsOfAnotherRank) {
  for (int i = 0; i < 400; ++i) {
    const OneSided::Remote remote = rank_.one_sided.begin(2, 0);
    ASSERT_TRUE(rank_.one_sided.post_in_place(Opcode::write, remote, {0, FakeNode::kHeapBytes}));
  }
  const std::vector<Sent> first = of_kind(Kind::put, fake_.pass(lane_));
  fake_.ranks[1].put(2, 0, bytes_of(seven_));
  const std::vector<Sent> next = of_kind(Kind::put, hand(ack_of(first.size())));
  EXPECT_TRUE(std::ranges::any_of(next, [](const Sent& sent) { return sent.payload.size() == 8; }));
  EXPECT_LT(next.size(), 400);
}

TEST_F(LaneHandler, AFencedPutWaitsForTheReplyToAGet) {
  const OneSided::Remote get = rank_.one_sided.begin(2, 0);
  rank_.one_sided.post_in_place(Opcode::read, get, {64, 8});
  rank_.one_sided.fence(2);
  rank_.put(2, 0, bytes_of(nine_));
  const std::vector<Sent> asked = settle();
  ASSERT_EQ(of_kind(Kind::get, asked).size(), 1);
  EXPECT_TRUE(of_kind(Kind::put, asked).empty());
  const Header ack = ack_of(1);
  EXPECT_TRUE(of_kind(Kind::put, hand(ack)).empty());

  const Header reply{.kind = Kind::reply, .address = {.source = asked[0].header.address.source}};
  EXPECT_EQ(of_kind(Kind::put, hand(reply, bytes_of(seven_))).size(), 1);
  EXPECT_EQ(word(64), 7);
  rank_.one_sided.reap();
  EXPECT_TRUE(rank_.one_sided.is_done(get.serial));
}

TEST_F(LaneHandler, AFlushIsWokenOnlyByItsLastCompletion) {
  for (int i = 0; i < 3; ++i) rank_.put(2, 0, bytes_of(seven_));
  settle();
  EXPECT_FALSE(rank_.one_sided.is_all_flushed());
  hand(ack_of(2));
  EXPECT_EQ(fake_.rank_wakeups, 0);
  hand(ack_of(3));
  EXPECT_EQ(fake_.rank_wakeups, 1);
}

TEST_F(LaneHandler, ALongRoundTripAllowsMoreStaging) {
  const Message large(kStagingBuffers * kStagingBytes);
  OneSided::Remote remote = rank_.one_sided.begin(2, 0);
  Bytes rest = large;
  EXPECT_FALSE(rank_.one_sided.put(remote, rest));
  EXPECT_EQ(remote.offset, 1 << 19) << "half of the rank's usual share";
  fake_.status.round_trips[1].keep_least(std::chrono::milliseconds(2));
  EXPECT_FALSE(rank_.one_sided.put(remote, rest));
  EXPECT_EQ(remote.offset, large.size() / 2);
}

TEST_F(LaneHandler, AStagedGetIsNotDeliveredAfterTheHalt) {
  std::uint64_t value = 0;
  OneSided::Remote remote = rank_.one_sided.begin(1, 0);
  std::span destination = std::as_writable_bytes(std::span(&value, 1));
  std::ranges::fill(fake_.ranks[1].memory.first(8), std::byte{1});
  rank_.one_sided.get(remote, destination);
  settle();
  fake_.status.halt = 1;
  fake_.pass_rank(0);
  EXPECT_EQ(value, 0);
  EXPECT_FALSE(rank_.one_sided.is_done(remote.serial));
}

TEST_F(LaneHandler, NothingLandsOnceItHasHalted) {
  fake_.status.halt = 1;
  EXPECT_TRUE(hand({.kind = Kind::put}, bytes_of(seven_)).empty());
  EXPECT_TRUE(lane_.halted());
  EXPECT_EQ(word(), 0);
}

}  // namespace
}  // namespace landfall::test
