#include "runtime/huge_pages.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>

#include "runtime/ordinary_pages.hpp"

namespace landfall::test {
namespace {

constexpr std::uint64_t kPage = 2 << 20;
constexpr std::uint64_t kBytes = 3 * kPage;

/// Three huge pages' worth of small ones, as a mapping of its own.
class HugePagesTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string choice;
    std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), choice);
    if (choice.find("[madvise]") == std::string::npos)
      GTEST_SKIP() << "this machine gives huge pages always or never";
    mapping_ = mmap(nullptr, kMapped, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const std::uint64_t start = round_up(reinterpret_cast<std::uintptr_t>(mapping_) + 1, kPage);
    bytes_ = {reinterpret_cast<std::byte*>(start), kBytes};
    ASSERT_EQ(mprotect(bytes_.data(), kBytes, PROT_READ | PROT_WRITE), 0);
    fill();
    if (madvise(bytes_.data(), kBytes, HugePages::kCollapse) != 0)
      GTEST_SKIP() << "Linux moves nothing to huge pages here";
    ASSERT_EQ(madvise(bytes_.data(), kBytes, MADV_DONTNEED), 0);
  }
  void TearDown() override {
    if (mapping_ != nullptr) munmap(mapping_, kMapped);
  }

  void fill() const { std::ranges::fill(bytes_, kFilling); }
  void lend(Bytes part) {
    fault_in_pages(extent_of(part), Use::read);
    pages_.on_lent(extent_of(part));
  }
  /// A figure of this mapping in /proc/self/smaps.
  std::uint64_t bytes_of(const std::string& field) const {
    const std::string range = fmt::format("{:x}-", extent_of(bytes_).offset);
    std::ifstream maps("/proc/self/smaps");
    for (std::string word; maps >> word && !word.starts_with(range);) continue;
    for (std::string word; maps >> word && word != field + ":";) continue;
    std::uint64_t kibibytes = UINT32_MAX;
    maps >> kibibytes;
    return kibibytes << 10;
  }

  static constexpr std::uint64_t kMapped = kBytes + 2 * kPage;
  static constexpr std::byte kFilling{7};

  void* mapping_ = nullptr;
  std::span<std::byte> bytes_;
  Time now_{std::chrono::hours(1)};
  Duration tick_{};  ///< What passes with each look at the clock, and so with each move.
  HugePages pages_{[this] { return now_ += tick_; }};
};

TEST_F(HugePagesTest, TheSecondLoanMovesThePagesThatItTouchesAndKeepsTheirBytes) {
  fill();
  const Bytes buffer = bytes_.subspan(kPage / 2, kPage);
  lend(buffer);
  EXPECT_EQ(bytes_of("AnonHugePages"), 0);
  lend(buffer);
  EXPECT_EQ(bytes_of("AnonHugePages"), 2 * kPage);
  EXPECT_EQ(std::ranges::count(bytes_, kFilling), kBytes);
}

TEST_F(HugePagesTest, SlowMovesAreSpreadOverLaterLoans) {
  tick_ = std::chrono::milliseconds(100);
  fill();
  for (int loan = 0; loan < 3; ++loan) lend(bytes_);
  EXPECT_EQ(bytes_of("AnonHugePages"), kPage);
  now_ += std::chrono::seconds(5);
  lend(bytes_);
  EXPECT_EQ(bytes_of("AnonHugePages"), 2 * kPage);
}

TEST_F(HugePagesTest, RanksOnOneCoreTakeTurnsAndShareTheTime) {
  pages_.share_core(11, 0.5);
  tick_ = std::chrono::milliseconds(100);
  fill();
  for (const auto& [seconds, pages] : {std::pair(0, 0), {14, 0}, {3, 1}, {30, 1}, {6, 2}}) {
    now_ += std::chrono::seconds(seconds);
    lend(bytes_);
    EXPECT_EQ(bytes_of("AnonHugePages"), pages * kPage) << seconds;
  }
}

TEST_F(HugePagesTest, ARepeatedLoanIsTouchedWholeIfItHasLostItsPages) {
  ASSERT_EQ(madvise(bytes_.data(), kBytes, MADV_NOHUGEPAGE), 0);
  TouchedPages touched;
  for (int loan = 0; loan < 2; ++loan) {
    ASSERT_EQ(madvise(bytes_.data(), kBytes, MADV_DONTNEED), 0);
    touched.fault_in(extent_of(bytes_), Use::write);
    EXPECT_EQ(bytes_of("Anonymous"), kBytes);
  }
}

TEST_F(HugePagesTest, SmallLoansAndTwoPartsOfOneMoveNothing) {
  fill();
  lend(bytes_.first(kPage / 4));
  lend(bytes_.subspan(kPage / 2, kPage / 4));
  lend(bytes_.last(8192));
  lend(bytes_.last(8192));
  EXPECT_EQ(bytes_of("AnonHugePages"), 0);
}

TEST_F(HugePagesTest, PagesThatWereNeverWrittenTakeNoMemory) {
  bytes_[0] = bytes_[kPage] = kFilling;
  lend(bytes_);
  lend(bytes_);
  EXPECT_EQ(bytes_of("Anonymous"), 2 * getpagesize());
}

TEST_F(HugePagesTest, TheProgramCanForbidIt) {
  fill();
  ASSERT_EQ(madvise(bytes_.data(), kBytes, MADV_NOHUGEPAGE), 0);
  lend(bytes_);
  lend(bytes_);
  EXPECT_EQ(bytes_of("AnonHugePages"), 0);
}

}  // namespace
}  // namespace landfall::test
