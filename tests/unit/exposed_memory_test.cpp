#include <gmock/gmock.h>
#include <sys/mman.h>

#include "fake_node.hpp"

namespace landfall::test {
namespace {

constexpr std::uint64_t kFirst = ExposedMemory::kFirstOffset;

/// The lane of node 0. Its rank 0 exposes a page, and a second one that is not mapped.
class Exposed : public testing::Test {
 protected:
  void SetUp() override {
    munmap(words_ + page_ / 8, page_);
    fake_.node.ranks[0].ordinary_memory = &memory_;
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
  const ProcessMemory memory_{ProcessMemory::open_own()};
  const std::size_t page_ = getpagesize();
  std::uint64_t* words_ = static_cast<std::uint64_t*>(
      mmap(nullptr, 3 * page_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
};

TEST_F(Exposed, APutLandsAndIsAcknowledged) {
  EXPECT_FALSE(of_kind(Kind::ack, hand({put(0, kFirst + 8, 7)})).empty());
  EXPECT_EQ(words_[1], 7);
  EXPECT_EQ(queues_.writing_lanes.load(), 0);
}

TEST_F(Exposed, APutBeyondTheRangesIsRejected) {
  hand({put(0, kFirst + 2 * page_, 7), put(1, kFirst - 8, 7)});
  EXPECT_EQ(words_[2 * page_ / 8], 0);
  EXPECT_EQ(fake_.status.threads[0].counts.rejected.get(), 2);
}

TEST_F(Exposed, AfterABadAddressNothingLandsOrIsConfirmedAndTheTargetIsBlamed) {
  EXPECT_TRUE(hand({put(0, kFirst + page_, 7), put(1, kFirst, 8), put(2, 0, 9)}).empty());
  EXPECT_EQ(words_[0], 0);
  EXPECT_EQ(fake_.ranks[0].memory[0], std::byte{0});
  EXPECT_TRUE(lane_.halted());
  EXPECT_EQ(queues_.state.load(), RankState::aborted);
  EXPECT_THAT(queues_.abort_reason.data(), testing::HasSubstr("cannot write to its memory"));
}

TEST_F(Exposed, TheOwnerLoadsOnlyWordsThatNoLaneIsWriting) {
  words_[0] = 4;
  words_[2] = 5;
  exposed_.begin_write({address_of(1), 9});
  EXPECT_EQ(exposed_.load(&words_[0]), 4);
  EXPECT_EQ(exposed_.load(&words_[1]), std::nullopt);
  EXPECT_EQ(exposed_.load(&words_[2]), std::nullopt);
  exposed_.end_write();
  EXPECT_EQ(exposed_.load(&words_[2]), 5);
}

}  // namespace
}  // namespace landfall::test
