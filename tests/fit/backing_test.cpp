#include "runtime/backing.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/mapping.hpp"

namespace landfall::test {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr Extent kLarge{0, Backing::kMostKept + kMebibyte};

class Pages : public testing::Test {
 protected:
  std::uint64_t held() const {
    struct stat status {};
    fstat(file_.get(), &status);
    return status.st_blocks * 512;
  }

  Fd file_ = make_memory_file("pages", 1 << 30);
  Backing backing_{file_, 2 * kMebibyte};
  std::mutex mutex_;
  std::unique_lock<std::mutex> lock_{mutex_};
};

TEST_F(Pages, OfALargeBlockGoBackAtOnceExceptThoseThatANeighbourUses) {
  backing_.use({0, 64}, lock_);
  backing_.use({64, 2 * kLarge.bytes}, lock_);
  EXPECT_GT(held(), 2 * kLarge.bytes);
  ASSERT_EQ(pwrite(file_.get(), "x", 1, 2 * kMebibyte), 1);
  backing_.release({64, 2 * kLarge.bytes}, Backing::User::program);
  EXPECT_EQ(held(), Backing::kSlice);
  char byte = 0;
  ASSERT_EQ(pread(file_.get(), &byte, 1, 2 * kMebibyte), 1);
  EXPECT_EQ(byte, 'x');
}

TEST_F(Pages, OfManySmallBlocksGoBackBeyondALimit) {
  constexpr std::uint64_t kBlock = 1000;
  constexpr std::uint64_t kAll = 2 * Backing::kMostKept;
  for (std::uint64_t at = 0; at < kAll; at += kBlock) backing_.use({at, kBlock}, lock_);
  for (std::uint64_t at = 0; at < kAll; at += kBlock) {
    backing_.release({at, kBlock}, Backing::User::program);
  }
  EXPECT_EQ(held(), Backing::kMostKept);
}

TEST_F(Pages, OfScratchSpaceStayUntilTheyLieUnusedFromOneSweepToTheNext) {
  for (int step = 0; step < 3; ++step) {
    backing_.use(kLarge, lock_);
    backing_.release(kLarge, Backing::User::library);
    backing_.use({0, 64}, lock_);
    backing_.release({0, 64}, Backing::User::program);
    backing_.sweep();
    EXPECT_EQ(held(), kLarge.bytes);
  }
  backing_.use({0, 64}, lock_);
  backing_.sweep();
  EXPECT_EQ(held(), Backing::kSlice);
}

}  // namespace
}  // namespace landfall::test
