// Symmetric memory that the program has mapped again, through Allocation::file().

#include <sys/mman.h>
#include <sys/stat.h>

#include <numeric>

#include "harness.hpp"

namespace landfall::test {
namespace {

class SecondAddress : public testing::Test {
 protected:
  static constexpr std::size_t kWords = 1 << 18;
  static constexpr std::size_t kBytes = kWords * sizeof(std::uint64_t);

  void TearDown() override { munmap(second_.data(), kBytes); }

  TestJob job_;
  Allocation block_ = job_.allocate_bytes(kBytes, 1, 64 << 10);
  Words first_{reinterpret_cast<std::uint64_t*>(block_.bytes().data()), kWords};
  Words second_{static_cast<std::uint64_t*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE,
                                                 MAP_SHARED, block_.file().descriptor,
                                                 static_cast<off_t>(block_.file().offset))),
                kWords};

  /// A late rank then puts `value` over the first words of the next.
  void put_late(std::size_t words, std::uint64_t value) {
    if (job_.rank() == 0) std::this_thread::sleep_for(milliseconds(20));
    job_.put(first_.data(), Sizes(words, value), job_.next());
  }
};

TEST_F(SecondAddress, CollectivesReadWhatWasPutBeforeThem) {
  for (const std::size_t words : {1, 1024, 65536}) {
    Sizes all(words * job_.size());
    put_late(words, words);
    job_.world().allgather(second_.first(words), all);
    EXPECT_EQ(all, Sizes(all.size(), words));
    put_late(words, 3);
    job_.world().allreduce(second_.first(words), Reduction::sum);
    EXPECT_EQ(std::ranges::count(second_.first(words), 3 * job_.size()), words);
    job_.world().barrier();
  }
}

TEST_F(SecondAddress, BlocksLandOnWhatWasPutBeforeThem) {
  put_late(job_.size(), 1);
  job_.world().allgather(Sizes{2}, second_.first(job_.size()));
  EXPECT_EQ(std::ranges::count(first_.first(job_.size()), 2), job_.size());
}

TEST_F(SecondAddress, AnAlltoallInPlaceReadsBeforeItWrites) {
  for (int step = 0; step < 10; ++step) {
    fill_alltoall(job_.world(), first_, step);
    job_.world().alltoall(step % 2 == 0 ? first_ : second_, step % 2 == 0 ? second_ : first_);
    EXPECT_TRUE(holds_alltoall(job_.world(), first_, step));
  }
}

TEST_F(SecondAddress, ATransferToOneselfCopiesLikeMemmove) {
  Sizes expected(kWords - 1);
  std::iota(expected.begin(), expected.end(), 0);
  for (const bool puts : {true, false}) {
    std::ranges::copy(expected, first_.begin());
    if (puts) job_.put(&first_[1], second_.first(kWords - 1), job_.rank());
    if (!puts) job_.get(second_.subspan(1), first_.data(), job_.rank());
    job_.flush(job_.rank());
    EXPECT_TRUE(std::ranges::equal(first_.subspan(1), expected));
  }
}

TEST_F(SecondAddress, LargeOrdinaryMemoryTakesNoCopy) {
  const auto file_bytes = [&] {
    struct stat file {};
    fstat(block_.file().descriptor, &file);
    return static_cast<std::size_t>(file.st_blocks) * 512;
  };
  const std::size_t before = file_bytes();
  job_.put(first_.data(), Sizes(kWords, 7), job_.rank());
  job_.flush(job_.rank());
  EXPECT_EQ(std::ranges::count(first_, 7), kWords);
  EXPECT_LT(file_bytes(), before + kBytes / 2);
}

}  // namespace
}  // namespace landfall::test
