#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <utility>

namespace landfall::test {

/// Stands for a reader that clears what has come so far, in the middle of a copy.
class Mailbox {
 public:
  static constexpr std::size_t kMostBytes = 300;

  /// `fill` must fill the span that it is given with ones, in this process.
  static void expect_each_byte_once(const auto& fill) {
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "its handler touches what the copy does";
#endif
    const std::size_t page = getpagesize();
    two_pages = {static_cast<std::byte*>(mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE,
                                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                 2 * page};
    const auto before = std::signal(SIGSEGV, take_and_go_on);
    for (const std::size_t size : {3, 7, 12, 24, 40, 72, 136, int{kMostBytes}}) {
      for (std::size_t ahead = 1; ahead < size; ++ahead) {
        std::ranges::fill(two_pages, std::byte{});
        taken = 0;
        mprotect(&two_pages[page], page, PROT_READ);
        fill(two_pages.subspan(page - ahead, size));
        EXPECT_EQ(taken + std::ranges::count(two_pages, std::byte{1}), size) << ahead << " ahead";
      }
    }
    std::signal(SIGSEGV, before);
    munmap(two_pages.data(), two_pages.size());
  }

 private:
  static void take_and_go_on(int /*signal*/) {
    mprotect(two_pages.data(), two_pages.size(), PROT_READ | PROT_WRITE);
    for (std::byte& byte : two_pages) taken += std::exchange(byte, {}) != std::byte{} ? 1 : 0;
  }

  static inline std::span<std::byte> two_pages;
  static inline std::size_t taken = 0;
};

}  // namespace landfall::test
