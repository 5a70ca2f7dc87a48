#include "fake_node.hpp"
#include "property.hpp"

namespace landfall::test {
namespace {

using OrderKind = BlockOrder::Kind;

/// One rank's orders, and the two lanes that read them.
class Orders : public testing::Test {
 protected:
  OrderWriter::Serial post(OrderKind kind, RegionId region = 9) {
    BlockOrder order;
    order.kind = kind;
    order.region = region;
    order.targets = 2;
    const OrderWriter::Serial serial = writer_.post(order);
    writer_.flush(fake_.now);
    return serial;
  }
  /// Lanes run only when they have been woken.
  bool run_woken_lanes() {
    if (std::exchange(fake_.thread_wakeups, 0) == 0) return false;
    for (Lane& lane : lanes_) fake_.pass(lane);
    return true;
  }

  FakeNode fake_{0, 2, 2};
  OrderWriter writer_{fake_.node, 0};
  std::array<Lane, 2> lanes_{Lane(fake_.node, 0, fake_.uplink), Lane(fake_.node, 1, fake_.uplink)};
  BlockOrderRing& ring_ = fake_.ranks[0].queues->block_orders;
  const std::uint32_t rings_ = fake_.ranks[0].queues->caller_bell.doze();
};

TEST_F(Orders, ABlockThatCannotBeWrittenDoesNotCountAsLanded) {
  const Gate gate;
  if (gate.key().address == 0) GTEST_SKIP() << "there is no room for a gate";
  const ProcessMemory memory(Fd(), getpid());
  fake_.ranks[0].queues->gate = gate.key();
  fake_.node.ranks[0].ordinary_memory = &memory;
  auto& landed = *reinterpret_cast<std::uint64_t*>(fake_.ranks[0].memory.data());
  long word = 0;
  // The block from member 1 lies at address 0.
  const std::uint64_t address = extent_of(bytes_of(word)).offset;
  BlockOrder order;
  order.is_ordinary = true;
  order.region = 9;
  order.blocks = {.count = 2, .even = {address, sizeof word}, .stride = -address};
  order.bytes = 2 * sizeof word;
  order.targets = 1;
  writer_.post(order);
  for (const std::uint32_t source : {0, 1}) {
    const Header header{.kind = Kind::put, .number = source, .address = {9, 0, source}};
    fake_.pass(lanes_[0], {fake_.sealed(1, 0, header, bytes_of(7L))});
    EXPECT_EQ(word, 7);
    EXPECT_EQ(landed, sizeof word);
  }
  EXPECT_EQ(fake_.ranks[0].queues->state.load(), RankState::aborted);
}

TEST_F(Orders, ACancelWaitsForEveryLane) {
  post(OrderKind::open);
  const OrderWriter::Serial cancel = post(OrderKind::cancel);
  for (Lane& lane : lanes_) {
    EXPECT_FALSE(writer_.is_closed(cancel, OrderKind::cancel));
    fake_.pass(lane);
    EXPECT_EQ(std::exchange(fake_.rank_wakeups, 0), 1);
  }
  EXPECT_TRUE(writer_.is_closed(cancel, OrderKind::cancel));
}

TEST_F(Orders, ACancelDoesNotWaitForALaneThatHasHalted) {
  post(OrderKind::open);
  const OrderWriter::Serial cancel = post(OrderKind::cancel);
  fake_.node.halt_lanes();
  EXPECT_FALSE(writer_.is_closed(cancel, OrderKind::cancel));
  run_woken_lanes();
  EXPECT_TRUE(writer_.is_closed(cancel, OrderKind::cancel));
}

TEST_F(Orders, ACommitWaitsOnlyForALaneThatIsResending) {
  post(OrderKind::open);
  run_woken_lanes();
  const OrderWriter::Serial commit = post(OrderKind::commit);
  EXPECT_TRUE(writer_.is_closed(commit, OrderKind::commit));
  EXPECT_EQ(fake_.thread_wakeups, 0);
  fake_.status.threads[1].resends.store(1);
  EXPECT_FALSE(writer_.is_closed(commit, OrderKind::commit));
  run_woken_lanes();
  EXPECT_TRUE(writer_.is_closed(commit, OrderKind::commit));
}

TEST_F(Orders, MoreThanTheRingHoldsWaitTheirTurn) {
  constexpr RegionId kSteps = 3 * BlockOrderRing::kCapacity;
  for (const OrderKind kind : {OrderKind::open, OrderKind::commit}) {
    OrderWriter::Serial last = 0;
    for (RegionId region = 1; region <= kSteps; ++region) last = post(kind, region);
    EXPECT_FALSE(writer_.is_closed(last, kind));
    while (run_woken_lanes()) {
      if (std::exchange(fake_.rank_wakeups, 0) != 0) writer_.flush(fake_.now);
    }
    EXPECT_EQ(ring_.written.load(), last);
    EXPECT_TRUE(writer_.is_closed(last, kind));
  }
}

/// The lanes may have read the last order just before the rank said that it waits.
TEST_F(Orders, AWaitThatWasOverAtOnceDoesNotCostTheNextItsWakeUp) {
  post(OrderKind::open);
  run_woken_lanes();
  ring_.is_awaited.store(1);
  fake_.status.threads[1].resends.store(1);
  const OrderWriter::Serial commit = post(OrderKind::commit);
  EXPECT_FALSE(writer_.is_closed(commit, OrderKind::commit));
  run_woken_lanes();
  EXPECT_TRUE(writer_.is_closed(commit, OrderKind::commit));
}

}  // namespace
}  // namespace landfall::test
