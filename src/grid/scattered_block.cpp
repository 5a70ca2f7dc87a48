#include "grid/scattered_block.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

/// A row this short is copied as one element, since the walk from row to row would cost more.
constexpr std::uint64_t kLongestElement = 64;

}  // namespace

void ScatteredBlock::add(std::size_t array, Section section, std::uint64_t element_bytes) {
  if (section.count == 0) return;
  if (auto& [extent, stride] = section.dimensions.back();
      stride == static_cast<std::int64_t>(element_bytes) &&
      extent * element_bytes <= kLongestElement) {
    element_bytes *= extent;
    section.count /= std::exchange(extent, 1);
  }
  Packing packing(element_bytes);
  packing.add(std::move(section));
  const std::uint64_t end = bytes() + packing.bytes();
  parts_.push_back({array, {{}, {}, std::move(packing)}, end});
}

void ScatteredBlock::pack(Arrays arrays, std::byte* packed, bool is_bulk) const {
  for (std::uint64_t start = 0; const Part& part : parts_) {
    part.side.packing.pack(arrays[part.array].data(), 0, {packed + start, part.end - start},
                           is_bulk);
    start = part.end;
  }
}

void ScatteredBlock::unpack(Bytes packed, std::uint64_t offset, Arrays arrays) const {
  for (auto part = std::ranges::upper_bound(parts_, offset, {}, &Part::end);
       part != parts_.end() && !packed.empty(); ++part) {
    const std::uint64_t left = part->end - offset;
    const Bytes piece = packed.first(std::min<std::uint64_t>(left, packed.size()));
    part->side.packing.unpack(piece, part->side.packing.bytes() - left, arrays[part->array].data());
    packed = packed.subspan(piece.size());
    offset += piece.size();
  }
}

bool ScatteredBlock::any_section(Arrays arrays,
                                 const std::function<bool(const Footprint&)>& test) const {
  return std::ranges::any_of(parts_, [&](const Part& part) {
    return test(Footprint(part.side, arrays[part.array].data()));
  });
}

}  // namespace landfall
