#include "transport/send_queue.hpp"

#include <gtest/gtest.h>

namespace landfall::test {
namespace {

class Streams : public testing::Test {
 protected:
  static constexpr std::size_t kPiece = 8192;

  void push(AccessId id, std::uint16_t target, std::size_t bytes, Opcode opcode = Opcode::write,
            Order order = Order::any) {
    queue_.push({id, opcode, order, false, 0, target, 0, std::span(memory_).first(bytes), {}});
  }
  /// Starts one piece, and returns the index of its access, or -1.
  int start() {
    const OpenAccess* access = queue_.front();
    if (access == nullptr) return -1;
    queue_.advance(std::min(access->unstarted(), kPiece));
    return access->id.index;
  }
  /// How many pieces start before one of `index`.
  int pieces_before(int index) {
    int count = 0;
    while (count < 1000 && start() != index) ++count;
    return count;
  }

  std::vector<std::byte> memory_ = std::vector<std::byte>(16 << 20);
  AccessTable table_;
  SendQueue queue_{table_};
};

TEST_F(Streams, ASmallAccessWaitsForOneTurnHoweverManyLargeOnesThereAre) {
  for (std::uint16_t i = 0; i < 10; ++i) push({i, 0}, 0, memory_.size());
  for (int i = 0; i < 100; ++i) start();
  push({10, 1}, 0, 8);
  EXPECT_LE(pieces_before(1), 7) << "of another sender";
  push({0, 2}, 1, 8);
  EXPECT_LE(pieces_before(2), 7) << "of the same sender, to another target";
}

TEST_F(Streams, SmallAccessesDoNotStarveALargeOne) {
  push({0, 0}, 0, memory_.size());
  int large = 0;
  for (std::uint16_t round = 0; round < 1000; ++round) {
    push({1, static_cast<std::uint16_t>(round + 1)}, round % 2, 8);
    if (start() == 0) ++large;
  }
  EXPECT_GE(large, 1000 * 7 / (7 + 2 * 56)) << "a turn is 7 large pieces, or 56 small ones";
}

TEST_F(Streams, AStreamKeepsItsOrder) {
  push({0, 5}, 0, 100 * kPiece);
  push({0, 3}, 0, 8);
  EXPECT_EQ(pieces_before(3), 100);
  EXPECT_TRUE(queue_.empty());
}

TEST_F(Streams, OnlyAFenceWaitsForReadsAndOnlyInItsOwnStream) {
  push({0, 0}, 0, 8, Opcode::read);
  push({0, 1}, 0, 8, Opcode::read, Order::ordered);
  push({0, 2}, 0, 8, Opcode::write, Order::fence);
  push({0, 3}, 1, 8, Opcode::write, Order::fence);
  for (const int index : {0, 1, 3, -1}) EXPECT_EQ(start(), index);
  queue_.on_answered(table_[{0, 1}]);
  EXPECT_EQ(start(), -1);
  queue_.on_answered(table_[{0, 0}]);
  EXPECT_EQ(start(), 2);
}

}  // namespace
}  // namespace landfall::test
