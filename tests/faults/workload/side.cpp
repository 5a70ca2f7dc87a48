#include "side.hpp"

#include <algorithm>
#include <cstdlib>

namespace workload {
namespace {

constexpr std::size_t kGuardBytes = 64;
constexpr std::size_t kLargestPlainElement = 8;
constexpr std::size_t kGapElements = 4;
constexpr std::uint64_t kMostRows = 3;

std::uint64_t divisor_of(std::uint64_t number, std::uint64_t most, Draw& draw) {
  std::uint64_t divisor = 1 + draw.below(most);
  while (number % divisor != 0) --divisor;
  return divisor;
}

}  // namespace

std::size_t Side::area_bytes(int members, std::size_t limit) {
  return members * (limit + (kGapElements + 1) * kLargestPlainElement) + 3 * kGuardBytes;
}

std::size_t Side::array_element_bytes(std::size_t limit, std::uint64_t most_elements) {
  // A box has the array's width to itself, and one stride may skip every other place.
  return limit / (2 * kMostRows * (most_elements + 2));
}

Side Side::plain(Area& area, const Blocks& blocks, Draw& draw) {
  Side side;
  const std::size_t count = blocks.counts.size();
  const std::size_t element = blocks.element_bytes;
  const bool scattered = blocks.uneven && !draw.one_in(4);
  const std::size_t begin = kGuardBytes + draw.below(kGuardBytes / element) * element;
  const std::size_t first = scattered ? draw.below(count) : 0;
  std::size_t end = begin;
  side.pieces_.resize(count);
  for (std::size_t turn = 0; turn < count; ++turn) {
    const std::size_t block = (first + turn) % count;
    if (scattered) end += draw.below(kGapElements) * element;
    side.pieces_[block] = {block, 0, {end, blocks.counts[block] * element}};
    end += blocks.counts[block] * element;
  }
  side.span_ = area.bytes({begin, end - begin});
  if (blocks.uneven) side.counts_ = blocks.counts;
  if (!scattered) return side;
  // Counting from the start of the allocation makes the offsets as large as the lead.
  side.span_ = {side.span_.data() - begin - area.lead(), area.lead() + end};
  for (const Piece& piece : side.pieces_) {
    side.offsets_.push_back((area.lead() + piece.range.offset) / element);
  }
  return side;
}

Side Side::array(Area& area, const Blocks& blocks, Draw& draw) {
  Side side;
  if (blocks.uneven && draw.one_in(2)) {
    side.draw_boxes(blocks, draw);
  } else {
    side.draw_ranges(blocks, draw);
  }
  const std::size_t begin = kGuardBytes + draw.below(kGuardBytes);
  side.span_ = area.bytes({begin, side.draw_strides(blocks.element_bytes, draw)});
  for (Piece& piece : side.pieces_) {
    piece.range = {begin + side.offset_of(piece.range.offset), blocks.element_bytes};
  }
  return side;
}

void Side::draw_ranges(const Blocks& blocks, Draw& draw) {
  std::uint64_t total = 0;
  for (std::size_t block = 0; block < blocks.counts.size(); ++block) {
    if (blocks.uneven) offsets_.push_back(total += draw.below(2));
    for (std::uint64_t number = 0; number < blocks.counts[block]; ++number) {
      pieces_.push_back({block, number, {total++}});
    }
  }
  if (blocks.uneven) counts_ = blocks.counts;
  for (std::uint64_t left = draw.below(3); left > 0; --left) {
    total /= extents_.emplace_back(divisor_of(total, 16, draw));
  }
  extents_.push_back(total);
}

void Side::draw_boxes(const Blocks& blocks, Draw& draw) {
  const std::uint64_t width = std::ranges::max(blocks.counts) + 1;
  std::uint64_t top = 0;
  for (std::size_t block = 0; block < blocks.counts.size(); ++block) {
    const std::uint64_t rows = divisor_of(blocks.counts[block], kMostRows, draw);
    const std::uint64_t columns = blocks.counts[block] / rows;
    const std::uint64_t left = draw.below(width - columns + 1);
    counts_.insert(counts_.end(), {rows, columns});
    offsets_.insert(offsets_.end(), {top, left});
    for (std::uint64_t number = 0; number < blocks.counts[block]; ++number) {
      pieces_.push_back(
          {block, number, {(top + number / columns) * width + left + number % columns}});
    }
    top += rows;
  }
  extents_ = {top, width};
}

std::size_t Side::draw_strides(std::size_t element_bytes, Draw& draw) {
  const std::size_t dimensions = extents_.size();
  const std::size_t fastest = draw.one_in(2) ? dimensions - 1 : draw.below(dimensions);
  const std::size_t skipping = draw.below(dimensions + 1);
  strides_.resize(dimensions);
  std::size_t pitch = element_bytes;
  std::size_t bytes = element_bytes;
  for (std::size_t turn = 0; turn < dimensions; ++turn) {
    const std::size_t dimension = (fastest + dimensions - turn) % dimensions;
    if (turn == skipping) pitch *= 2;
    strides_[dimension] = static_cast<std::int64_t>(pitch) * (draw.one_in(4) ? -1 : 1);
    bytes += (extents_[dimension] - 1) * pitch;
    pitch *= std::max<std::uint64_t>(1, extents_[dimension]);
  }
  return std::ranges::count(extents_, 0) == 0 ? bytes : 0;
}

std::size_t Side::offset_of(std::uint64_t index) const {
  std::size_t offset = 0;
  for (std::size_t dimension = extents_.size(); dimension-- > 0; index /= extents_[dimension]) {
    const std::uint64_t position = index % extents_[dimension];
    const std::int64_t stride = strides_[dimension];
    offset += (stride > 0 ? position : extents_[dimension] - 1 - position) * std::abs(stride);
  }
  return offset;
}

}  // namespace workload
