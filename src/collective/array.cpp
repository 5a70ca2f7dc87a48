#include "collective/array.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace landfall {
namespace {

/// Beyond any memory, yet safe to add and to negate.
constexpr std::uint64_t kImpossible = std::uint64_t{1} << 61;

std::uint64_t product(std::uint64_t a, std::uint64_t b) {
  return b != 0 && a > kImpossible / b ? kImpossible : a * b;
}

std::uint64_t magnitude(std::int64_t stride) {
  return stride < 0 ? -static_cast<std::uint64_t>(stride) : stride;
}

}  // namespace

Array::Array(const Layout& layout, std::uint64_t element_bytes, std::uint64_t buffer_bytes,
             std::string argument)
    : layout_(layout), unit_(element_bytes), argument_(std::move(argument)) {
  const std::size_t dimensions = layout.extents.size();
  if (!layout.byte_strides.empty() && layout.byte_strides.size() != dimensions)
    reject(fmt::format("has {} extents, but {} strides", dimensions, layout.byte_strides.size()));
  whole_.dimensions.resize(dimensions);
  whole_.count = 1;
  std::uint64_t reach = unit_;
  for (std::size_t d = dimensions; d-- > 0;) {
    const std::uint64_t extent = layout.extents[d];
    const std::int64_t stride = layout.byte_strides.empty()
                                    ? static_cast<std::int64_t>(product(whole_.count, unit_))
                                    : layout.byte_strides[d];
    whole_.dimensions[d] = {extent, stride};
    whole_.count = product(whole_.count, extent);
    const std::uint64_t span = product(extent - 1, magnitude(stride));
    if (stride < 0) whole_.origin += span;
    reach = std::min(reach + span, kImpossible);
  }
  if (whole_.count == 0) return;
  if (reach == kImpossible || product(whole_.count, unit_) == kImpossible)
    reject("has extents or strides that no memory could hold");
  if (reach > buffer_bytes) {
    reject(fmt::format("has {} bytes, but an array of {} elements reaches over {}", buffer_bytes,
                       fmt::join(layout.extents, " x "), reach));
  }
}

void Array::reject(const std::string& complaint) const {
  throw Error(Code::invalid_argument, fmt::format("{} {}", argument_, complaint));
}

Section Array::range(std::uint64_t first, std::uint64_t count) const {
  return {whole_.origin, whole_.dimensions, first, count};
}

Section Array::box(std::uint32_t member) const {
  const std::size_t dimensions = whole_.dimensions.size();
  const std::span counts = layout_.counts.subspan(member * dimensions, dimensions);
  if (std::ranges::count(counts, 0) != 0) return {};
  Section box = range(0, 1);
  for (std::size_t d = 0; d < dimensions; ++d) {
    const std::uint64_t offset = layout_.offsets[member * dimensions + d];
    auto& [extent, stride] = box.dimensions[d];
    if (!fits(offset, counts[d], extent)) {
      reject(fmt::format(
          "has a dimension of {} elements, but there its box for rank {} is {} from offset {}",
          extent, member, counts[d], offset));
    }
    box.origin += offset * stride;
    box.count *= extent = counts[d];
  }
  return box;
}

/// Each dimension must step over all those with shorter strides, as in any section of an array.
void Array::check_elements_apart() const {
  if (whole_.count == 0) return;
  std::vector<Section::Dimension> dimensions = whole_.dimensions;
  std::ranges::sort(dimensions, {}, [](const auto& each) { return magnitude(each.stride); });
  std::uint64_t reach = unit_;
  for (const auto& [extent, stride] : dimensions) {
    if (extent > 1 && magnitude(stride) < reach)
      reject("has strides that overlap or interleave its elements");
    reach += (extent - 1) * magnitude(stride);
  }
}

void Array::check_boxes_apart() const {
  const std::size_t dimensions = whole_.dimensions.size();
  const auto along = [&](std::size_t member, std::size_t d) {
    return Extent{layout_.offsets[member * dimensions + d],
                  layout_.counts[member * dimensions + d]};
  };
  std::vector<std::size_t> members;
  std::vector<double> layers(dimensions);
  for (std::size_t member = 0; member < layout_.counts.size() / dimensions; ++member) {
    if (std::ranges::count(layout_.counts.subspan(member * dimensions, dimensions), 0) != 0)
      continue;
    members.push_back(member);
    for (std::size_t d = 0; d < dimensions; ++d)
      layers[d] +=
          static_cast<double>(along(member, d).bytes) / static_cast<double>(layout_.extents[d]);
  }
  // A sweep along the dimension that is cut finest meets few pairs.
  const std::size_t axis = std::ranges::min_element(layers) - layers.begin();
  std::ranges::stable_sort(members, {},
                           [&](std::size_t member) { return along(member, axis).offset; });
  for (auto one = members.begin(); one != members.end(); ++one) {
    for (auto other = one + 1;
         other != members.end() && overlap(along(*one, axis), along(*other, axis)); ++other) {
      std::size_t d = 0;
      while (d < dimensions && overlap(along(*one, d), along(*other, d))) ++d;
      if (d == dimensions)
        reject(fmt::format("has boxes for ranks {} and {} that overlap", *one, *other));
    }
  }
}

}  // namespace landfall
