// A rank copies what it has lent, and nothing else, for those who may not do so themselves.

#include <gtest/gtest.h>

#include <future>
#include <numeric>

#include "fake_node.hpp"
#include "runtime/copy_thread.hpp"
#include "shm/owners_copy.hpp"

namespace landfall::test {
namespace {

class Ringer final : public Waker {
  void wake_thread(int /*thread*/) override {}
  void wake_rank(Bell& bell) override { bell.ring(); }
};

/// Knows only ordinary memory. Its workspaces are at their addresses.
class Ordinary final : public NodeMemory {
 public:
  bool is_all_plain = true;

 private:
  std::byte* at(const Extent& extent) const override {
    return reinterpret_cast<std::byte*>(extent.offset);
  }
  std::uint64_t allocate_private(std::uint64_t bytes) override {
    return extent_of(workspaces_.emplace_back(bytes)).offset;
  }
  void free_workspace(std::uint64_t /*offset*/) override {}
  std::optional<std::uint64_t> locate(Bytes /*range*/, const char* /*argument*/) const override {
    return std::nullopt;
  }
  bool is_plain(const Extent& /*addresses*/, Use /*use*/) const override { return is_all_plain; }
  Bytes view(int /*local*/, const Extent& /*extent*/) const override { return {}; }

  std::list<std::vector<std::byte>> workspaces_;
};

/// Its one write waits until it is let go.
struct SlowLendable final : Lendable {
  bool read_lent(std::uint64_t /*address*/, std::span<std::byte> /*into*/) const override {
    return false;
  }
  bool write_lent(std::uint64_t /*address*/, Bytes /*bytes*/) const override {
    has_begun.set_value();
    may_end.get_future().wait();
    return has_ended = true;
  }

  mutable std::promise<void> has_begun;
  mutable std::promise<void> may_end;
  mutable std::atomic<bool> has_ended = false;
};

class OwnersCopies : public testing::Test {
 protected:
  static constexpr std::size_t kBlock = 2 * CopyRequest::kMostBytes + 5;
  static constexpr std::size_t kGap = 100;

  /// 0 or the errno.
  int copy(Use use, std::uint64_t address, std::span<std::byte> bytes) {
    const ProcessMemory::Stretch stretch{address, bytes};
    const auto fault = have_owner_copy(node_, 0, use, {&stretch, 1}, nullptr);
    return fault ? fault->error : 0;
  }

  /// Expects that `wait` ends only with a write that has begun, and whose asker has given up.
  void expect_wait_for(const SlowLendable& slow, const std::function<void()>& wait) {
    auto asker = std::async(std::launch::async, [&] { return copy(Use::write, 1, byte_); });
    slow.has_begun.get_future().wait();
    fake_.status.halt.store(1);
    EXPECT_EQ(asker.get(), ECANCELED);
    auto owner = std::async(std::launch::async, [&] { return wait(), slow.has_ended.load(); });
    owner.wait_for(std::chrono::milliseconds(50));
    slow.may_end.set_value();
    EXPECT_TRUE(owner.get());
  }

  FakeNode fake_{0, 1};
  Ringer ringer_;
  Node node_{fake_.job, 0, fake_.status, ringer_, fake_.node.ranks};
  Ordinary memory_;
  CopyThread thread_{memory_.loans(), node_.ranks[0].queues->copy_request, fake_.status.halt};
  bool has_started_ = thread_.start();
  std::vector<std::byte> array_ = std::vector<std::byte>(2 * kBlock + 3 * kGap);
  Side side_{{0, 2, {}}, {{kGap, kBlock}, {2 * kGap + kBlock, kBlock}}};
  std::array<std::byte, 1> byte_ = {std::byte{7}};
};

TEST_F(OwnersCopies, TakeAsManyRequestsAsABlockNeeds) {
  for (const bool is_plain : {true, false}) {
    memory_.is_all_plain = is_plain;
    BlockBuffer buffer(memory_, side_, array_, Use::write, Operation{});
    const Extent block = buffer.show_in_place().of(1);
    EXPECT_EQ(block.offset < kOwnersAddresses, is_plain);
    const Loans::Loan loan(memory_.loans(), buffer.lent());
    std::vector<std::byte> sent(kBlock), back(kBlock);
    for (std::size_t i = 0; i < kBlock; ++i) sent[i] = std::byte((i + block.offset) % 251);
    EXPECT_EQ(copy(Use::write, block.offset, sent), 0);
    EXPECT_EQ(copy(Use::read, block.offset, back), 0);
    EXPECT_TRUE(back == sent);
    EXPECT_TRUE(std::ranges::equal(buffer.at(side_.of(1)), sent));
  }
}

TEST_F(OwnersCopies, ReachOnlyTheBlocksOfAnOpenStep) {
  BlockBuffer send(memory_, side_, array_, Use::read, Operation{});
  const std::uint64_t start = send.show_in_place().of(0).offset;
  std::optional<Loans::Loan> loan(std::in_place, memory_.loans(), send.lent());
  EXPECT_EQ(copy(Use::write, start, byte_), EFAULT);
  EXPECT_EQ(array_[kGap], std::byte{0});
  EXPECT_EQ(copy(Use::read, start + kBlock - 1, byte_), 0);
  for (const std::uint64_t beside : {start - 1, start + kBlock, kOwnersAddresses})
    EXPECT_EQ(copy(Use::read, beside, byte_), EFAULT);
  loan.reset();
  EXPECT_EQ(copy(Use::read, start, byte_), EFAULT);
}

TEST_F(OwnersCopies, EndWithTheNodesHalt) {
  BlockBuffer receive(memory_, side_, array_, Use::write, Operation{});
  const std::uint64_t start = receive.show_in_place().of(0).offset;
  const Loans::Loan loan(memory_.loans(), receive.lent());
  fake_.status.halt.store(1);
  EXPECT_NE(copy(Use::write, start, byte_), 0);
  while (node_.ranks[0].queues->copy_request.state == CopyRequest::State::asked)
    std::this_thread::yield();
  EXPECT_EQ(array_[kGap], std::byte{0});
}

TEST_F(OwnersCopies, AreOverBeforeTheirLoanIs) {
  const SlowLendable slow;
  std::optional<Loans::Loan> loan(std::in_place, memory_.loans(), &slow);
  expect_wait_for(slow, [&] { loan.reset(); });
}

TEST_F(OwnersCopies, AreOverBeforeAnErrorIsOut) {
  const SlowLendable slow;
  const Loans::Loan loan(memory_.loans(), &slow);
  expect_wait_for(slow, [&] { memory_.loans().await_copy(); });
}

}  // namespace
}  // namespace landfall::test
