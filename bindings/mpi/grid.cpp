#include "grid.hpp"

#include <algorithm>
#include <cstring>
#include <type_traits>

namespace landfall::mpi {
namespace {

template <std::int64_t bytes>
using Fixed = std::integral_constant<std::int64_t, bytes>;

/// Gives `body` the size of a number as a constant, with which a copy needs no call.
template <class Body>
void with_size(std::int64_t bytes, Body body) {
  if (bytes == 4) return body(Fixed<4>{});
  if (bytes == 8) return body(Fixed<8>{});
  if (bytes == 16) return body(Fixed<16>{});
  body(bytes);
}

}  // namespace

void Grid::repeat(std::int64_t count, std::int64_t stride) {
  if (dimensions_.empty() && stride == run_) {
    run_ *= count;
  } else if (count != 1) {
    dimensions_.push_back({count, stride});
  }
}

/// Calls `copy(data, packed, bytes)` for each run, or for the part of it that is in `piece`.
template <class Byte, class Copy>
void Grid::walk(std::uintptr_t address, std::int64_t start, std::span<Byte> piece,
                Copy copy) const {
  const Dimension row = dimensions_.empty() ? Dimension{1, 0} : dimensions_.front();
  while (!piece.empty()) {
    const std::int64_t skipped = start % run_;
    std::int64_t offset = first_byte_ + skipped;
    for (std::int64_t before = start / run_; const Dimension& dimension : dimensions_) {
      offset += before % dimension.count * dimension.stride;
      before /= dimension.count;
    }
    const std::int64_t bytes = std::min<std::int64_t>(run_ - skipped, std::ssize(piece));
    const std::int64_t runs =
        bytes < run_ ? 1 : std::min(row.count - start / run_ % row.count, std::ssize(piece) / run_);
    with_size(bytes, [&](auto size) {
      auto* const data = reinterpret_cast<std::byte*>(address + offset);
      for (std::int64_t i = 0; i < runs; ++i) copy(data + i * row.stride, &piece[i * size], size);
    });
    start += runs * bytes;
    piece = piece.subspan(runs * bytes);
  }
}

void Grid::pack(std::uintptr_t address, std::uint64_t start, std::span<std::byte> piece) const {
  walk(address, static_cast<std::int64_t>(start), piece,
       [](const std::byte* data, std::byte* packed, auto bytes) {
         std::memcpy(packed, data, bytes);
       });
}

void Grid::unpack(std::span<const std::byte> piece, std::uintptr_t address,
                  std::uint64_t start) const {
  walk(address, static_cast<std::int64_t>(start), piece,
       [](std::byte* data, const std::byte* packed, auto bytes) {
         std::memcpy(data, packed, bytes);
       });
}

}  // namespace landfall::mpi
