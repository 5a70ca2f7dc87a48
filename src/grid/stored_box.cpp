#include "grid/stored_box.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "grid/boxes.hpp"

namespace landfall {
namespace {

/// Beyond any memory.
constexpr std::int64_t kImpossible = std::int64_t{1} << 61;

std::int64_t product(std::int64_t a, std::uint64_t b) {
  return b > static_cast<std::uint64_t>(kImpossible / a) ? kImpossible
                                                         : a * static_cast<std::int64_t>(b);
}

Indices order_of(const GridStorage& storage, int dimensions) {
  Indices natural;
  for (int d = 0; d < dimensions; ++d) natural.push_back(d);
  if (storage.order.empty()) return natural;
  if (std::ranges::is_permutation(storage.order, natural)) return storage.order;
  throw Error(Code::invalid_argument, "`order` must list each dimension of the grid once");
}

}  // namespace

StoredBox::StoredBox(const GridBox& box, const GridArray& array, std::string_view name) try
    : held_(box), strides_(box.count) {
  const GridStorage& storage = array.storage;
  const int dimensions = box.count.size();
  const Indices before = for_each_dimension(storage.margins, dimensions, "margins");
  const Indices after =
      storage.margins_after.empty()
          ? before
          : for_each_dimension(storage.margins_after, dimensions, "margins_after");
  order_ = order_of(storage, dimensions);
  if (array.element_bytes == 0) throw Error(Code::invalid_argument, "`element_bytes` is 0");
  if (storage.layers < 0)
    throw Error(Code::invalid_argument, fmt::format("`layers` is {}", storage.layers));
  if (box.cells() == 0) return;

  std::int64_t bytes = product(1, array.element_bytes);
  for (int place = dimensions; place-- > 0;) {
    const auto d = static_cast<int>(order_[place]);
    held_.first[d] -= before[d];
    held_.count[d] += before[d] + after[d];
    strides_[d] = bytes;
    bytes = product(bytes, held_.count[d]);
  }
  layers_ = {static_cast<std::uint64_t>(storage.layers), bytes};
  if (std::ssize(array.bytes) != product(bytes, storage.layers)) {
    throw Error(Code::invalid_argument,
                fmt::format("it has {} elements, but this rank's box is {} cells with its margins, "
                            "in {} layer{}",
                            array.bytes.size() / array.element_bytes, describe(held_.count),
                            storage.layers, storage.layers == 1 ? "" : "s"));
  }
  if (array.bytes.data() == nullptr && storage.layers != 0)
    throw Error(Code::invalid_argument, "it is null");
  bytes_ = array.bytes;
} catch (const Error& error) {
  throw Error(error.code(), fmt::format("{}: {}", name, error.what()));
}

Section StoredBox::section(const GridBox& cells) const {
  Section section{0, {layers_}, 0, layers_.extent * cells.cells()};
  for (int d = 0; d < held_.count.size(); ++d) {
    section.origin += (cells.first[d] - held_.first[d]) * strides_[d];
    section.dimensions.push_back({static_cast<std::uint64_t>(cells.count[d]), strides_[d]});
  }
  return section;
}

}  // namespace landfall
