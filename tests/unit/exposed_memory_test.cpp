#include <gmock/gmock.h>
#include <sys/mman.h>

#include "fake_node.hpp"
#include "rma/errand_runner.hpp"

namespace landfall::test {
namespace {

constexpr std::uint64_t kFirst = ExposedMemory::kFirstOffset;

/// The lane of node 0. Its rank 0 exposes a page, and a second one that is not mapped.
class Exposed : public testing::Test {
 protected:
  void SetUp() override {
    munmap(words_ + page_ / 8, page_);
    exposed_.expose(std::array{Extent{address_of(0), 2 * page_}});
  }
  void TearDown() override { munmap(words_, page_); }

  std::uint64_t address_of(int word) const {
    return reinterpret_cast<std::uintptr_t>(words_ + word);
  }
  Message put(std::uint64_t number, std::uint64_t offset, std::uint64_t value) const {
    return fake_.sealed(1, 0, {.kind = Kind::put, .number = number, .address = {.offset = offset}},
                        bytes_of(value));
  }
  /// Returns all that the lane sends in the next few milliseconds.
  std::vector<Sent> hand(const std::vector<Message>& arrivals) {
    std::vector<Sent> sent = fake_.pass(lane_, arrivals);
    for (int i = 0; i < 10; ++i) {
      fake_.now += std::chrono::milliseconds(1);
      std::ranges::move(fake_.pass(lane_), std::back_inserter(sent));
    }
    return sent;
  }

  FakeNode fake_{0, 2};
  Lane lane_{fake_.node, 0, fake_.uplink};
  RankQueues& queues_ = *fake_.ranks[0].queues;
  ExposedMemory& exposed_ = queues_.exposed;
  ErrandRunner runner_{fake_.node, 0};
  const std::size_t page_ = getpagesize();
  std::uint64_t* words_ = static_cast<std::uint64_t*>(
      mmap(nullptr, 3 * page_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
};

TEST_F(Exposed, APutIsAnsweredOnlyOnceItsTargetHasStoredIt) {
  const std::vector<Sent> sent = hand({put(0, kFirst + 8, 7)});
  EXPECT_FALSE(of_kind(Kind::ack, sent).empty());
  EXPECT_TRUE(of_kind(Kind::reply, sent).empty());
  EXPECT_TRUE(runner_.run());
  EXPECT_EQ(words_[1], 7);
  EXPECT_FALSE(of_kind(Kind::reply, hand({})).empty());
}

TEST_F(Exposed, PutsWaitInOrderForAPausedTargetWhileOthersLand) {
  constexpr std::uint64_t kPuts = 3 * Errands::kSlots;
  for (std::uint64_t i = 0; i < kPuts; ++i) hand({put(i, kFirst, i + 1)});
  hand({put(kPuts, 0, 9)});
  EXPECT_EQ(fake_.ranks[0].memory[0], std::byte{9});
  for (std::uint64_t before = 0; runner_.run(); hand({}))
    EXPECT_GT(words_[0], std::exchange(before, words_[0]));
  EXPECT_EQ(words_[0], kPuts);
}

TEST_F(Exposed, APutBeyondTheRangesIsRejected) {
  hand({put(0, kFirst + 2 * page_, 7), put(1, kFirst - 8, 7)});
  EXPECT_FALSE(runner_.run());
  EXPECT_EQ(words_[2 * page_ / 8], 0);
  EXPECT_EQ(fake_.status.threads[0].counts.rejected.get(), 2);
}

TEST_F(Exposed, AfterABadAddressNothingLandsOrIsConfirmedAndTheTargetIsBlamed) {
  hand({put(0, kFirst + page_, 7), put(1, kFirst, 8)});
  while (runner_.run()) continue;
  EXPECT_TRUE(of_kind(Kind::reply, hand({})).empty());
  EXPECT_EQ(words_[0], 0);
  EXPECT_EQ(queues_.state.load(), RankState::aborted);
  EXPECT_THAT(queues_.abort_reason.data(), testing::HasSubstr("cannot write to its memory"));
}

TEST_F(Exposed, NothingLandsAfterTheHalt) {
  hand({put(0, kFirst, 8)});
  fake_.status.halt = 1;
  runner_.run();
  EXPECT_EQ(words_[0], 0);
}

}  // namespace
}  // namespace landfall::test
