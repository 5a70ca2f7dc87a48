#include "collective/packing.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "base/copy.hpp"

namespace landfall {
namespace {

using Dimension = Section::Dimension;

/// The same elements in as few dimensions as possible, so that rows are long.
std::vector<Dimension> merged(const std::vector<Dimension>& dimensions, std::uint64_t unit) {
  std::vector<Dimension> fewer;
  for (const Dimension& inner : dimensions) {
    if (inner.extent == 1) continue;
    if (fewer.empty() ||
        fewer.back().stride != inner.stride * static_cast<std::int64_t>(inner.extent)) {
      fewer.push_back(inner);
    } else {
      fewer.back() = {fewer.back().extent * inner.extent, inner.stride};
    }
  }
  if (fewer.empty()) fewer.push_back({1, static_cast<std::int64_t>(unit)});
  return fewer;
}

/// The largest box that begins with element `at` of the section's array. Moves `at` beyond it.
Box take_box(const Section& section, Extent first_element, std::uint64_t& at) {
  const std::vector<Dimension>& dimensions = section.dimensions;
  std::uint64_t rest = at;
  for (auto each = dimensions.rbegin(); rest != 0; rest /= each++->extent)
    first_element.offset += rest % each->extent * each->stride;
  Box box(first_element);
  const std::uint64_t left = section.first + section.count - at;
  std::uint64_t elements = 1;
  for (std::size_t d = dimensions.size(); d-- > 0;) {
    const auto [extent, stride] = dimensions[d];
    const std::uint64_t count = std::min(extent - at / elements % extent, left / elements);
    box.repeat(count, stride);
    elements *= count;
    if (count != extent) break;
  }
  at += elements;
  return box;
}

/// Elements along the last dimension.
struct Row {
  std::uint64_t offset;
  std::uint64_t count;
  std::int64_t stride;
  std::uint64_t packed_offset;
  std::uint64_t unit;  ///< The bytes of each.
  std::int64_t pitch;  ///< From this row to the next, mostly.
};

/// The processor does not foresee the jumps between short rows. GCC drops a call that only
/// prefetches.
[[gnu::always_inline]] inline void prefetch_beyond(const std::byte* buffer, const Row& row) {
  constexpr std::uint64_t kLongestRow = 2 << 10;
  constexpr std::uint64_t kRowsAhead = 6;
  const std::uint64_t bytes = row.count * row.unit;
  if (bytes > kLongestRow || row.stride != static_cast<std::int64_t>(row.unit)) return;
  const std::uintptr_t start =
      reinterpret_cast<std::uintptr_t>(buffer) + row.offset + kRowsAhead * row.pitch;
  for (std::uintptr_t line = start - start % kCacheLine; line < start + bytes; line += kCacheLine)
    __builtin_prefetch(reinterpret_cast<const void*>(line));
}

template <class Unit>
void copy_each(std::byte* to, std::int64_t to_stride, const std::byte* from,
               std::int64_t from_stride, std::uint64_t count, Unit unit) {
  for (std::int64_t i = 0; i < static_cast<std::int64_t>(count); ++i)
    std::memcpy(to + i * to_stride, from + i * from_stride, unit);
}

void copy_row(std::byte* to, std::int64_t to_stride, const std::byte* from,
              std::int64_t from_stride, std::uint64_t count, std::uint64_t unit, bool is_bulk) {
  // The ends of a shorter row, which fill no cache line, cost more than streaming saves.
  constexpr std::uint64_t kLeastStreamed = 1 << 10;
  const auto copy = [&](auto size) { copy_each(to, to_stride, from, from_stride, count, size); };
  if (to_stride == from_stride && is_bulk && count * unit >= kLeastStreamed) {
    stream_copy(to, {from, count * unit});
  } else if (to_stride == from_stride) {
    std::memcpy(to, from, count * unit);
  } else if (unit == 4) {
    copy(std::integral_constant<std::size_t, 4>());
  } else if (unit == 8) {
    copy(std::integral_constant<std::size_t, 8>());
  } else if (unit == 16) {
    copy(std::integral_constant<std::size_t, 16>());
  } else {
    copy(unit);
  }
}

}  // namespace

bool Comb::passes(const Comb& other) const {
  const std::uint64_t common = std::gcd(period, other.period);
  if (common == 0) return false;
  const std::uint64_t ahead = (other.offset % common + common - offset % common) % common;
  return ahead >= bytes && common - ahead >= other.bytes;
}

std::optional<Extent> Packing::add(Section section) {
  if (section.count == 0) return Extent{};
  ends_.push_back((empty() ? 0 : ends_.back()) + section.count);
  section.dimensions = merged(section.dimensions, unit_);
  const Section& part = parts_.emplace_back(std::move(section));
  if (part.dimensions.size() != 1 || part.dimensions[0].stride != static_cast<std::int64_t>(unit_))
    return std::nullopt;
  return Extent{part.origin + part.first * unit_, part.count * unit_};
}

void Packing::add(const Extent& bytes) {
  const std::uint64_t count = bytes.bytes / unit_;
  add({bytes.offset, {{count, static_cast<std::int64_t>(unit_)}}, 0, count});
}

Extent Packing::hull() const {
  std::uint64_t start = UINT64_MAX;
  std::uint64_t end = 0;
  for (const Section& part : parts_) {
    std::uint64_t lowest = part.origin;
    std::uint64_t highest = part.origin;
    for (const auto& [extent, stride] : part.dimensions)
      (stride < 0 ? lowest : highest) += (extent - 1) * stride;
    start = std::min(start, lowest);
    end = std::max(end, highest + unit_);
  }
  return empty() ? Extent{} : Extent{start, end - start};
}

Comb Packing::comb() const {
  Comb comb{parts_.front().origin, unit_};
  std::int64_t period = 0;
  for (const Section& part : parts_) {
    period = std::gcd(period, static_cast<std::int64_t>(part.origin - comb.offset));
    std::span<const Dimension> apart = part.dimensions;
    if (ends_in_rows(part)) {
      comb.bytes = std::max(comb.bytes, apart.back().extent * unit_);
      apart = apart.first(apart.size() - 1);
    }
    for (const Dimension& each : apart) period = std::gcd(period, each.stride);
  }
  comb.period = period;
  return comb;
}

bool Packing::ends_in_rows(const Section& part) const {
  return part.dimensions.back().stride == static_cast<std::int64_t>(unit_);
}

std::uint64_t Packing::row_count() const {
  std::uint64_t count = 0;
  for (const Section& part : parts_)
    count += divide_up(part.count, ends_in_rows(part) ? part.dimensions.back().extent : 1);
  return count;
}

std::vector<Rows> Packing::rows(std::uint64_t address) const {
  std::vector<Rows> all;
  for (std::uint64_t next = 0; const Section& part : parts_) {
    Rows rows{{next, part.count * unit_}, address + part.origin, part.first * unit_, unit_, {}};
    auto apart = part.dimensions.rbegin();
    if (ends_in_rows(part)) rows.row_bytes *= apart++->extent;
    if (part.dimensions.rend() - apart > std::ssize(rows.dimensions)) return {};
    std::transform(apart, part.dimensions.rend(), rows.dimensions.begin(),
                   [](const Dimension& each) {
                     return Rows::Dimension{each.extent, each.stride};
                   });
    next += all.emplace_back(rows).packed.bytes;
  }
  return all;
}

/// For elements [at, stop) of the packed copy.
template <class Visit>
void Packing::for_each_row(std::uint64_t at, std::uint64_t stop, Visit visit) const {
  std::array<std::uint64_t, 64> index;  // Each merged dimension at least doubles the elements.
  for (auto i = std::ranges::upper_bound(ends_, at) - ends_.begin(); at < stop; ++i) {
    const Section& part = parts_[i];
    const std::vector<Dimension>& dimensions = part.dimensions;
    const std::size_t last = dimensions.size() - 1;
    std::uint64_t offset = part.origin;
    std::uint64_t rest = part.first + part.count - (ends_[i] - at);
    for (std::size_t d = last + 1; d-- > 0; rest /= dimensions[d].extent) {
      index[d] = rest % dimensions[d].extent;
      offset += index[d] * dimensions[d].stride;
    }
    for (const std::uint64_t end = std::min(stop, ends_[i]); at < end;) {
      const std::uint64_t count = std::min(dimensions[last].extent - index[last], end - at);
      visit(Row{offset, count, dimensions[last].stride, at * unit_, unit_,
                last == 0 ? 0 : dimensions[last - 1].stride});
      at += count;
      // On to the start of the next row.
      for (std::size_t d = last; d > 0; --d) {
        offset += dimensions[d - 1].stride - index[d] * dimensions[d].stride;
        index[d] = 0;
        if (++index[d - 1] < dimensions[d - 1].extent) break;
      }
    }
  }
}

/// A part of an element is a row of its own.
template <class Visit>
void Packing::for_each_row_of(const Extent& packed, Visit visit) const {
  const std::uint64_t end = std::min(packed.offset + packed.bytes, bytes());
  for (std::uint64_t at = packed.offset; at < end;) {
    const std::uint64_t skipped = at % unit_;
    const std::uint64_t unit = std::min(unit_ - skipped, end - at);
    const std::uint64_t count = unit == unit_ ? (end - at) / unit_ : 1;
    for_each_row(at / unit_, at / unit_ + count, [&](const Row& row) {
      visit(Row{row.offset + skipped, row.count, row.stride,
                row.packed_offset + skipped - packed.offset, unit, row.pitch});
    });
    at += count * unit;
  }
}

std::vector<Box> Packing::boxes(std::uint64_t address) const {
  std::vector<Box> all;
  for (const Section& part : parts_) {
    for (std::uint64_t at = part.first; at < part.first + part.count;)
      all.push_back(take_box(part, {address + part.origin, unit_}, at));
  }
  return all;
}

void Packing::pack(const std::byte* buffer, std::uint64_t offset, std::span<std::byte> packed,
                   bool is_bulk) const {
  for_each_row_of({offset, packed.size()}, [&](const Row& row) {
    prefetch_beyond(buffer, row);
    copy_row(&packed[row.packed_offset], static_cast<std::int64_t>(unit_), buffer + row.offset,
             row.stride, row.count, row.unit, is_bulk);
  });
  if (is_bulk) finish_streaming();
}

void Packing::unpack(Bytes packed, std::uint64_t offset, std::byte* buffer, bool is_bulk) const {
  for_each_row_of({offset, packed.size()}, [&](const Row& row) {
    prefetch_beyond(buffer, row);
    copy_row(buffer + row.offset, row.stride, &packed[row.packed_offset],
             static_cast<std::int64_t>(unit_), row.count, row.unit, is_bulk);
  });
  if (is_bulk) finish_streaming();
}

}  // namespace landfall
