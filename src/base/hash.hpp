#pragma once

#include <cstdint>
#include <string_view>

namespace landfall {

/// SplitMix64's step: a bijection in which every input bit moves every output bit.
constexpr std::uint64_t scramble(std::uint64_t value) {
  value += 0x9e3779b97f4a7c15U;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31);
}

/// The same on every machine, and sensitive to the order of its arguments.
template <class... Values>
constexpr std::uint64_t hash_of(Values... values) {
  std::uint64_t hash = 0;
  ((hash = scramble(hash ^ static_cast<std::uint64_t>(values))), ...);
  return hash;
}

/// The same on every machine. For short texts, since it takes a byte at a time. `hash` is that of
/// what came before.
constexpr std::uint64_t hash_text(std::string_view text, std::uint64_t hash = 0) {
  for (const char letter : text) hash = scramble(hash ^ static_cast<unsigned char>(letter));
  return hash;
}

/// A seeded stream that replays exactly.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(scramble(seed)) {}

  std::uint64_t next() { return scramble(state_++); }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double share) { return share > 0 && fraction() < share; }

 private:
  std::uint64_t state_;
};

}  // namespace landfall
