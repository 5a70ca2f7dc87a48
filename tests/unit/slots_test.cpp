#include "collective/slots.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "base/hash.hpp"

namespace landfall {
namespace {

/// One rank's table, in memory that counts what is asked of it.
class Slots : public testing::Test, NodeMemory, Waker {
 protected:
  static constexpr std::uint64_t kMany = 20'000;

  Slot& acquire(std::uint64_t context) { return table_.acquire(context, {}); }

  std::vector<Slot> slots_ = std::vector<Slot>(kMany + 1);
  std::unique_ptr<RankQueues> queues_ = std::make_unique<RankQueues>();
  std::unique_ptr<JobMap> job_ = std::make_unique<JobMap>();
  std::unique_ptr<NodeStatus> status_ = std::make_unique<NodeStatus>();
  Node node_{*job_, 0, *status_, *this, {{0, queues_.get(), {}}}};
  SlotTable table_{node_, 0, *this};
  std::uint64_t made_ = 0;
  mutable std::uint64_t views_ = 0;
  mutable std::function<void()> before_next_view_;

 private:
  std::byte* at(const Extent& extent) const override {
    return reinterpret_cast<std::byte*>(const_cast<Slot*>(&slots_.at(extent.offset)));
  }
  std::uint64_t allocate_private(std::uint64_t /*bytes*/) override { return ++made_; }
  void free_workspace(std::uint64_t /*offset*/) override {}
  std::optional<std::uint64_t> locate(Bytes /*range*/, const char* /*argument*/) const override {
    return {};
  }
  Bytes view(int /*local*/, const Extent& extent) const override {
    ++views_;
    if (before_next_view_) std::exchange(before_next_view_, nullptr)();
    return {at(extent), extent.bytes};
  }
  void wake_thread(int /*thread*/) override {}
  void wake_rank(Bell& /*bell*/) override {}
};

TEST_F(Slots, ASearchAmongManyVisitsFew) {
  for (std::uint64_t i = 1; i <= kMany; ++i) acquire(hash_of(i));
  for (std::uint64_t i = 1; i <= kMany; ++i) ASSERT_EQ(table_.find(0, hash_of(i)), &slots_[i]);
  EXPECT_LT(views_, 8 * kMany);
}

TEST_F(Slots, OneServesAnyNumberOfContextsInTurn) {
  for (std::uint64_t i = 1; i <= kMany; ++i) {
    Slot& slot = acquire(hash_of(i));
    ASSERT_EQ(table_.find(0, hash_of(i)), &slot);
    table_.retire(slot, {});
  }
  EXPECT_EQ(made_, 1U);
}

TEST_F(Slots, OneThatIsStillReadStaysUntilItsReaderHasDone) {
  Slot reader{};
  reader.context = 1;
  Slot& slot = acquire(1);
  table_.retire(slot, {&reader});
  EXPECT_NE(&acquire(2), &slot);
  EXPECT_EQ(table_.find(0, 1), &slot);
  reader.retired = 1;
  EXPECT_EQ(&acquire(3), &slot);
}

TEST_F(Slots, ASearchThatStandsOnAMovingSlotStillFindsItsOwn) {
  const Slot& wanted = acquire(1);
  table_.retire(acquire(1 + kSlotBuckets), {});
  before_next_view_ = [&] { acquire(2); };
  EXPECT_EQ(table_.find(0, 1), &wanted);
  EXPECT_EQ(made_, 2U);
}

}  // namespace
}  // namespace landfall
