#pragma once

#include "base/bytes.hpp"

namespace landfall {

struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

constexpr bool overlap(const Extent& a, const Extent& b) {
  return a.bytes != 0 && b.bytes != 0 && a.offset < b.offset + b.bytes &&
         b.offset < a.offset + a.bytes;
}

/// With the address as its offset.
inline Extent extent_of(Bytes bytes) {
  return {reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size()};
}

}  // namespace landfall
