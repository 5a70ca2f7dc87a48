#include "collective/footprint.hpp"

#include <ctime>
#include <set>

#include "fake_node.hpp"
#include "property.hpp"

namespace landfall::test {
namespace {

Side side_of(std::uint64_t element_bytes, const std::vector<Section>& sections) {
  Side side{{}, {}, Packing(element_bytes)};
  for (const Section& section : sections) side.packing.add(section);
  return side;
}

struct Drawn {
  std::uint64_t element_bytes;
  std::vector<Section> sections;

  std::set<std::uint64_t> bytes() const {
    std::set<std::uint64_t> all;
    for (const auto& [origin, dimensions, first, count] : sections) {
      for (std::uint64_t element = first; element < first + count; ++element) {
        std::uint64_t offset = origin;
        std::uint64_t rest = element;
        for (auto each = dimensions.rbegin(); rest != 0; rest /= each++->extent)
          offset += rest % each->extent * each->stride;
        for (std::uint64_t byte = 0; byte < element_bytes; ++byte) all.insert(offset + byte);
      }
    }
    return all;
  }
};

/// Strides are multiples of one `period`, so that two such sides often interleave.
Drawn draw_side(std::int64_t period) {
  const std::uint64_t element_bytes = between(1, 3);
  const std::uint64_t field = between(0, 11);
  std::vector<Section> sections(between(1, 2));
  for (Section& section : sections) {
    section = {1000 + field + period * between(0, 3) + between(0, 9) / 9, {}, 0, 1};
    for (int d = between<int>(1, 2); d > 0; --d)
      section.dimensions.push_back({between(1, 3), period * between<int>(-3, 3)});
    section.dimensions.push_back({between(1, 2), static_cast<std::int64_t>(element_bytes)});
    for (const Section::Dimension& each : section.dimensions) section.count *= each.extent;
  }
  return {element_bytes, sections};
}

/// Any stretch of the elements of an array with any strides.
Drawn draw_any_side() {
  std::vector<Section> sections(between(1, 3));
  for (Section& section : sections) {
    section = {1000 + between(0, 100), {}, 0, 1};
    for (int d = between<int>(1, 3); d > 0; --d) {
      section.dimensions.push_back({between(1, 5), between<int>(-40, 40)});
      section.count *= section.dimensions.back().extent;
    }
    section.first = between(0, section.count - 1);
    section.count = between(1, section.count - section.first);
  }
  return {between(1, 3), sections};
}

void check_overlap(const Drawn& one, const Drawn& other) {
  const std::array<std::byte, 1> buffer{};
  const std::set<std::uint64_t> bytes = one.bytes();
  const bool meet =
      std::ranges::any_of(other.bytes(), [&](auto byte) { return bytes.contains(byte); });
  const std::array sides = {side_of(one.element_bytes, one.sections),
                            side_of(other.element_bytes, other.sections)};
  RC_ASSERT(Footprint(sides[0], buffer.data()).overlaps(Footprint(sides[1], buffer.data())) ==
            meet);
}

RC_GTEST_PROP(Footprint, OverlapsExactlyWhereElementsDo, ()) {
  for (int turn = 0; turn < 20; ++turn) {
    const int period = between<int>(6, 12);
    check_overlap(draw_side(period), draw_side(period));
    check_overlap(draw_any_side(), draw_any_side());
  }
}

/// No memory could hold a list of their elements.
TEST(Footprint, ComparesHugeArraysInFewSteps) {
  constexpr std::int64_t kSide = 1 << 20;
  const std::array<std::byte, 1> grid{};
  const auto meet = [&](const Section& one, const Section& other) {
    const Side first = side_of(1, {one}), second = side_of(1, {other});
    return Footprint(first, grid.data()).overlaps(Footprint(second, grid.data()), Stamina([] {
                                                    return true;
                                                  }));
  };
  const auto transposed_half = [](std::uint64_t origin) {
    return Section{origin, {{kSide / 2, 1}, {kSide, kSide}}, 0, kSide * kSide / 2};
  };
  const auto colour = [](std::int64_t first) {
    return Section{std::uint64_t(first),
                   {{kSide / 2, 2 * kSide}, {2, kSide + 1 - 2 * first}, {kSide / 2, 2}},
                   0,
                   kSide * kSide / 2};
  };
  EXPECT_TRUE(meet(transposed_half(0), {0, {{kSide * kSide, 1}}, 0, kSide * kSide}));
  EXPECT_TRUE(meet(transposed_half(0), transposed_half(kSide / 2 - 1)));
  EXPECT_FALSE(meet(transposed_half(0), transposed_half(kSide / 2)));
  EXPECT_FALSE(meet(colour(0), colour(1)));
}

/// No sum of these strides is 1 modulo 4, which only a very long search finds out.
TEST(Footprint, ALongComparisonEndsWithTheHalt) {
  std::vector<std::int64_t> strides = {3};
  while (strides.size() < 44) strides.push_back(4 * std::ssize(strides));
  const std::vector<std::uint64_t> extents(strides.size(), 2);
  FakeNode fake(0, 2);
  FakeNode::Rank& rank = fake.ranks[0];
  const Bytes send = rank.memory.subspan(FakeNode::kSendAt, 4096);
  rank.open({1, 1}, Exchange{Pattern::gather, send, {}, 2, {{}, {}, extents, strides}});
  const Steps& steps = rank.progress.steps();
  EXPECT_TRUE(steps.needs(extent_of(send.subspan(3, 1))));
  fake.node.halt_lanes();
  EXPECT_FALSE(steps.needs(extent_of(send.subspan(1893, 1))));
}

TEST(Footprint, TellsTwoFieldsApartWithoutListingThem) {
  constexpr std::uint64_t kSide = 5000;
  const std::array<std::byte, 8> grid{};
  const Side field = side_of(4, {{0, {{kSide, 8}, {kSide, 8 * kSide}}, 0, kSide * kSide}});
  const std::clock_t start = std::clock();
  EXPECT_FALSE(Footprint(field, grid.data()).overlaps(Footprint(field, &grid[4])));
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 10);
}

}  // namespace
}  // namespace landfall::test
