#include "base/copy.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <numeric>
#include <utility>
#include <vector>

namespace landfall::test {
namespace {

TEST(WordSafeCopy, IsAMemmoveAtEverySizeAndAlignment) {
  for (std::size_t size = 0; size < 200; ++size) {
    for (std::size_t to = 0; to < 240; ++to) {
      std::array<std::uint8_t, 512> bytes{};
      std::iota(bytes.begin(), bytes.end(), 0);
      auto expected = bytes;
      const std::size_t from = to % 2 == 0 ? 301 : 19;
      std::memmove(&expected[to], &expected[from], size);
      const auto all = std::as_writable_bytes(std::span(bytes));
      word_safe_copy(&all[to], all.subspan(from, size));
      ASSERT_EQ(bytes, expected) << size << " bytes to " << to;
    }
  }
}

std::span<std::byte> two_pages;
std::size_t taken = 0;

/// Stands for a target that clears what has come so far, in the middle of the copy.
void take_and_go_on(int /*signal*/) {
  mprotect(two_pages.data(), two_pages.size(), PROT_READ | PROT_WRITE);
  for (std::byte& byte : two_pages) taken += std::exchange(byte, {}) != std::byte{} ? 1 : 0;
}

TEST(WordSafeCopy, StoresEachByteOnce) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "its handler touches what the copy does";
#endif
  const std::size_t page = getpagesize();
  two_pages = {static_cast<std::byte*>(mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE,
                                            MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
               2 * page};
  const auto before = std::signal(SIGSEGV, take_and_go_on);
  const std::vector ones(300, std::byte{1});
  for (const std::size_t size : {3, 7, 12, 24, 40, 72, 136, 300}) {
    for (std::size_t ahead = 1; ahead < size; ++ahead) {
      std::ranges::fill(two_pages, std::byte{});
      taken = 0;
      mprotect(&two_pages[page], page, PROT_READ);
      word_safe_copy(&two_pages[page - ahead], Bytes(ones).first(size));
      EXPECT_EQ(taken + std::ranges::count(two_pages, std::byte{1}), size) << ahead << " ahead";
    }
  }
  std::signal(SIGSEGV, before);
  munmap(two_pages.data(), two_pages.size());
}

}  // namespace
}  // namespace landfall::test
