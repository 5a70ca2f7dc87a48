#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace workload {

constexpr std::uint64_t scramble(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

/// One number that depends on every part, and on their order.
template <class... Parts>
constexpr std::uint64_t tag_of(Parts... parts) {
  std::uint64_t tag = 0;
  ((tag = scramble(tag + 0x9e3779b97f4a7c15 + static_cast<std::uint64_t>(parts))), ...);
  return tag;
}

/// Random choices. Ranks that start from the same seed agree on them without a message.
class Draw {
 public:
  explicit Draw(std::uint64_t seed) : seed_(seed) {}

  std::uint64_t next() { return tag_of(seed_, ++count_); }
  std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  int member(int members) { return static_cast<int>(below(members)); }
  bool one_in(std::uint64_t chances) { return below(chances) == 0; }

  /// From 1 to `limit`. Half are spread evenly, and half over the orders of magnitude.
  std::uint64_t size(std::uint64_t limit) {
    if (one_in(2)) limit = std::max<std::uint64_t>(1, limit >> below(std::bit_width(limit)));
    return 1 + below(limit);
  }

 private:
  std::uint64_t seed_;
  std::uint64_t count_ = 0;
};

}  // namespace workload
