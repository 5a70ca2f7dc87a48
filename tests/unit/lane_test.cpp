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
    return acks.empty() ? -1 : static_cast<std::int64_t>(acks.back().header.number);
  }
  std::uint64_t& word(std::uint64_t offset = 0) {
    return *reinterpret_cast<std::uint64_t*>(&rank_.memory[offset]);
  }

  const std::uint64_t seven_ = 7;
  const std::uint64_t nine_ = 9;
  FakeNode fake_{0, 2};
  FakeNode::Rank& rank_ = fake_.ranks[0];
  const Counts& counts_ = fake_.status.threads[0].counts;
  Lane lane_{fake_.node, 0, fake_.uplink, {.buffer_bytes = 1 << 20}};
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
  EXPECT_EQ(acknowledged(hand({.kind = Kind::put, .number = 1, .offset = 8}, bytes_of(nine_))), 0);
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
  hand({.kind = Kind::put, .offset = FakeNode::kHeapBytes - 7}, bytes_of(nine_));
  hand({.kind = Kind::put, .number = kReach}, bytes_of(nine_));
  hand({.kind = Kind::atomic, .offset = 4}, bytes_of(Operands{.operand = 1, .bytes = 8}));
  const Header get{.kind = Kind::get, .offset = FakeNode::kHeapBytes};
  EXPECT_TRUE(of_kind(Kind::reply, hand(get, bytes_of(read))).empty());
  EXPECT_EQ(counts_.rejected.get(), 4);
  EXPECT_TRUE(rank_.snapshot() == before);
}

TEST_F(LaneHandler, ALostPutIsSentAgainFromStagingAndFlushedByItsAcknowledgment) {
  word() = 7;
  rank_.one_sided.put(2, 64, bytes_of(word()));
  word() = 0;
  EXPECT_EQ(of_kind(Kind::put, settle()).size(), 1);
  fake_.now += std::chrono::milliseconds(200);

  const std::vector<Sent> again = of_kind(Kind::put, hand({.kind = Kind::ack, .number = 0}));
  ASSERT_EQ(again.size(), 1);
  EXPECT_EQ(again[0].header.number, 0);
  EXPECT_TRUE(std::ranges::equal(again[0].payload, bytes_of(seven_)));
  rank_.one_sided.reap();
  EXPECT_FALSE(rank_.one_sided.is_flushed(2));
  EXPECT_TRUE(rank_.one_sided.is_flushed(3));

  const std::uint64_t mark = rank_.one_sided.mark();
  rank_.one_sided.put(2, 64, bytes_of(nine_));
  EXPECT_FALSE(rank_.one_sided.is_flushed(2, mark));
  hand({.kind = Kind::ack, .number = 1});
  rank_.one_sided.reap();
  EXPECT_TRUE(rank_.one_sided.is_flushed(2, mark));
  EXPECT_FALSE(rank_.one_sided.is_all_flushed());
}

TEST_F(LaneHandler, NothingLandsOnceItHasHalted) {
  fake_.status.halt = 1;
  EXPECT_TRUE(hand({.kind = Kind::put}, bytes_of(seven_)).empty());
  EXPECT_TRUE(lane_.halted());
  EXPECT_EQ(word(), 0);
}

}  // namespace
}  // namespace landfall::test
