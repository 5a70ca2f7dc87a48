#include "collective/footprint.hpp"

#include <ctime>

#include "property.hpp"

namespace landfall::test {
namespace {

Side side_of(std::uint64_t element_bytes, const std::vector<Section>& sections) {
  Side side{{}, {}, Packing(element_bytes)};
  for (const Section& section : sections) side.packing.add(section);
  return side;
}

/// Strides are multiples of one `period`, so that two such sides often interleave.
Side draw_side(std::int64_t period) {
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
  return side_of(element_bytes, sections);
}

RC_GTEST_PROP(Footprint, OverlapsExactlyWhereElementsDo, ()) {
  const std::array<std::byte, 1> buffer{};
  for (int turn = 0; turn < 20; ++turn) {
    const int period = between<int>(6, 12);
    const std::array sides = {draw_side(period), draw_side(period)};
    bool meet = false;
    for (const Extent& one : sides[0].pieces()) {
      for (const Extent& other : sides[1].pieces()) meet |= overlap(one, other);
    }
    RC_ASSERT(Footprint(sides[0], buffer.data()).overlaps(Footprint(sides[1], buffer.data())) ==
              meet);
  }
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
