#include "runtime/arena.hpp"

#include "../unit/property.hpp"

namespace landfall::test {
namespace {

using Taken = std::map<std::uint64_t, std::uint64_t>;

std::uint64_t find_by_walking(const Taken& taken, std::uint64_t bytes, std::uint64_t alignment,
                              std::uint64_t from) {
  std::uint64_t offset = round_up(from, alignment);
  for (const auto& [start, length] : taken) {
    if (offset + bytes <= start) break;
    offset = std::max(offset, round_up(start + length, alignment));
  }
  return offset;
}

RC_GTEST_PROP(Arena, FindsTheLowestPlaceThatIsFree, ()) {
  Arena arena(0);
  Taken taken;
  for (int turn = 0; turn < 300; ++turn) {
    if (!taken.empty() && between(0, 2) == 0) {
      const auto victim = std::next(taken.begin(), between<int>(0, std::ssize(taken) - 1));
      RC_ASSERT(arena.release(victim->first).bytes == victim->second);
      RC_ASSERT(!arena.claim_around({victim->first, victim->second}));
      taken.erase(victim);
      continue;
    }
    const std::uint64_t bytes = between(1, std::uint64_t{1} << between(1, 14));
    const std::uint64_t alignment = kCacheLine << (between(0, 1) * between(0, 15));
    const std::uint64_t from = between(0, 1) * between(0, 100'000);
    const std::uint64_t offset = arena.find(bytes, alignment, from);
    RC_ASSERT(offset == find_by_walking(taken, bytes, alignment, from));
    arena.claim({offset, bytes});
    RC_ASSERT(arena.claim_around({offset + bytes - 1, 1}).value().extent.offset == offset);
    RC_ASSERT(!arena.claim_around({offset, bytes + 1}));
    taken[offset] = bytes;
  }
}

// A search that visited every block, or every gap, would not end within the test's time limit.
TEST(Arena, CopesWithManyBlocksAndTheGapsBetweenThem) {
  constexpr std::uint64_t kBlocks = 150'000;
  constexpr std::uint64_t kAlignment = 4096;
  Arena arena(0);
  for (std::uint64_t i = 0; i < kBlocks; ++i) {
    ASSERT_EQ(arena.find(64, kAlignment), i * kAlignment);
    arena.claim({i * kAlignment, 64});
  }
  for (std::uint64_t i = 0; i < kBlocks; ++i) {
    ASSERT_EQ(arena.find(64, 64, i * kAlignment), i * kAlignment + 64);
    ASSERT_EQ(arena.find(kAlignment, 64), (kBlocks - 1) * kAlignment + 64);
  }
  for (std::uint64_t i = 0; i < kBlocks; ++i) arena.release(i * kAlignment);
  EXPECT_EQ(arena.find(kBlocks * kAlignment, 64), 0);
}

}  // namespace
}  // namespace landfall::test
