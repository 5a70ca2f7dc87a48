#include "base/copy.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "endpoints.hpp"
#include "mailbox.hpp"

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

TEST(CopyPiece, IsAMemcpyAtEveryAlignment) {
  std::vector<std::byte> source(2100);
  for (std::size_t i = 0; i < source.size(); ++i) source[i] = static_cast<std::byte>(i % 251 + 1);
  for (std::size_t size = 1000; size < source.size(); size += 7) {
    for (std::size_t to = 0; to < kCacheLine; ++to) {
      std::vector<std::byte> bytes(size + 2 * kCacheLine);
      auto expected = bytes;
      std::memcpy(&expected[to], source.data(), size);
      copy_piece(&bytes[to], Bytes(source).first(size), size % 5 == 0);
      finish_streaming();
      ASSERT_TRUE(bytes == expected) << size << " bytes to " << to;
    }
  }
}

TEST(StreamCopy, IsAMemcpyAtEverySizeAndAlignment) {
  std::array<std::uint8_t, 256> source{};
  std::iota(source.begin(), source.end(), 1);
  for (std::size_t size = 0; size < source.size(); ++size) {
    for (std::size_t to = 0; to < kCacheLine; ++to) {
      std::array<std::byte, 512> bytes{};
      auto expected = bytes;
      std::memcpy(&expected[to], source.data(), size);
      copy_bytes(&bytes[to], bytes_of(source).first(size), true);
      ASSERT_EQ(bytes, expected) << size << " bytes to " << to;
    }
  }
}

TEST(WordSafeCopy, StoresEachByteOnce) {
  const std::vector ones(Mailbox::kMostBytes, std::byte{1});
  Mailbox::expect_each_byte_once(
      [&](std::span<std::byte> box) { word_safe_copy(box.data(), Bytes(ones).first(box.size())); });
}

TEST_F(Endpoints, AReplyStoresEachByteOnce) {
  std::ranges::fill(ends_[1].fake.ranks[0].memory.first(Mailbox::kMostBytes), std::byte{1});
  Mailbox::expect_each_byte_once([&](std::span<std::byte> box) {
    udp(0).post({.id = {0, 0}, .opcode = Opcode::read, .node = 1, .local = box, .operands = {}});
    while (udp(0).completions().empty()) run_for(std::chrono::milliseconds(1));
    udp(0).completions().pop();
  });
}

TEST(StagedGet, StoresEachByteOnce) {
  FakeNode fake(0, 1);
  Lane lane(fake.node, 0, fake.uplink);
  OneSided& one_sided = fake.ranks[0].progress.one_sided();
  std::ranges::fill(fake.ranks[1].memory.first(Mailbox::kMostBytes), std::byte{1});
  Mailbox::expect_each_byte_once([&](std::span<std::byte> box) {
    OneSided::Remote remote = one_sided.begin(1, 0);
    ASSERT_TRUE(one_sided.get(remote, box));
    for (; !one_sided.is_done(remote.serial); one_sided.reap()) fake.pass(lane);
  });
}

}  // namespace
}  // namespace landfall::test
