#include "shm/lazy_mapping.hpp"

#include <barrier>
#include <fstream>
#include <thread>

#include "../unit/property.hpp"

namespace landfall::test {
namespace {

using Role = LazyMapping::Role;

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::uint64_t kArea = 4096 * kMebibyte;

struct Usage {
  std::uint64_t bytes = 0;
  int mappings = 0;
};

Usage usage_of(std::string_view label) {
  Usage usage;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(label) == std::string::npos) continue;
    usage.bytes +=
        std::stoull(line.substr(line.find('-') + 1), nullptr, 16) - std::stoull(line, nullptr, 16);
    ++usage.mappings;
  }
  return usage;
}

TEST(LazyMapping, MapsAPartOnceHoweverManyThreadsAsk) {
  constexpr int kThreads = 8;
  const Fd file = make_memory_file("contested", in_file({0, 0}).offset + kMebibyte);
  for (int round = 0; round < 200; ++round) {
    const LazyMapping area(file, {0, kMebibyte}, Role::engine);
    std::barrier start(kThreads);
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads)
      thread = std::jthread([&] { start.arrive_and_wait(), area.at({0, 1}); });
    threads.clear();
    ASSERT_EQ(usage_of("contested").bytes, kMebibyte);
  }
}

RC_GTEST_PROP(LazyMapping, ShowsANeighbourWhatTheOwnerWroteThroughEveryAddress, ()) {
  const std::uint64_t size = between(1, 100 * kMebibyte);
  const Fd file = make_memory_file("shared", in_file({0, 0}).offset + kArea + size);
  const LazyMapping owner(file, {kArea, size}, Role::owner);
  const LazyMapping neighbour(Fd(dup(file.get())), {kArea, size}, Role::neighbour);
  std::vector<std::pair<std::span<std::byte>, Bytes>> views;
  for (int turn = 0; turn < 20; ++turn) {
    const std::uint64_t offset = between(0, size - 1);
    const Extent extent{kArea + offset,
                        between(1, std::max<std::uint64_t>(1, (size - offset) >> between(0, 20)))};
    const std::span mine = views.emplace_back(owner.at(extent), neighbour.at(extent)).first;
    RC_ASSERT(mine.size() == extent.bytes);
    RC_ASSERT(owner.offset_of(&mine.back()) == extent.offset + extent.bytes - 1);
    RC_ASSERT(neighbour.at({extent.offset, size - offset + 1}).empty());
  }
  RC_ASSERT(neighbour.at({kArea - 1, 1}).empty());
  RC_ASSERT(!owner.offset_of(&size));
  for (std::uint8_t mark = 0; const auto& [mine, theirs] : views) {
    mine.front() = mine.back() = std::byte{++mark};
    RC_ASSERT(theirs.front() == std::byte{mark} && theirs.back() == std::byte{mark});
  }
}

TEST(LazyMapping, MapsLittleMoreThanIsUsedAndInFewPieces) {
  constexpr std::uint64_t kUsed = 1000 * kMebibyte;
  for (const Role role : {Role::owner, Role::neighbour}) {
    const Fd file = make_memory_file("sparse", std::uint64_t{1} << 40);
    const LazyMapping memory(file, {kArea, 100 * kUsed}, role);
    EXPECT_LE(usage_of("memfd:sparse").bytes, 64 << 10);
    for (std::uint64_t offset = 0; offset < kUsed; offset += 8192)
      memory.at({kArea + offset, 8192});
    EXPECT_LE(usage_of("memfd:sparse").bytes, kUsed * 5 / 4);
    EXPECT_LE(usage_of("memfd:sparse").mappings, 40);
  }
}

TEST(LazyMapping, MapsNoMoreForPartsOfEverySizeAndPlace) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the thread sanitizer chooses all addresses itself";
#endif
  constexpr std::uint64_t kUsed = 256 * kMebibyte;
  for (const Role role : {Role::owner, Role::engine, Role::neighbour}) {
    const Fd file = make_memory_file("varied", std::uint64_t{1} << 40);
    const LazyMapping memory(file, {kArea, 100 * kUsed}, role);
    for (std::uint64_t end = kMebibyte; end <= kUsed; end += kMebibyte) {
      for (std::uint64_t start = end; start != 0; start -= kMebibyte)
        memory.at({kArea + start - kMebibyte, end - start + kMebibyte});
    }
    EXPECT_LE(usage_of("memfd:varied").bytes, 2 * kUsed + kLargestPage);
  }
}

TEST(LazyMapping, LeavesAloneWhatLiesInItsWay) {
  const Fd file = make_memory_file("hemmed", in_file({0, 0}).offset + 8 * kMebibyte);
  const LazyMapping memory(file, {0, 8 * kMebibyte}, Role::owner);
  const std::span first = memory.at({0, 2 * kMebibyte});
  auto* const stranger =
      static_cast<char*>(mmap(first.data() + first.size(), kMebibyte, Mapping::kWritable,
                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  *stranger = 7;
  const std::span all = memory.at({0, 8 * kMebibyte});
  std::ranges::fill(all, std::byte{1});
  EXPECT_EQ(*stranger, 7);
  EXPECT_EQ(first.back(), std::byte{1});
  EXPECT_EQ(usage_of("memfd:hemmed").bytes, 10 * kMebibyte);
  munmap(stranger, kMebibyte);
}

}  // namespace
}  // namespace landfall::test
