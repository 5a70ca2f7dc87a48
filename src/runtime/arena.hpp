#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/extent.hpp"

namespace landfall {

struct Claim {
  Extent extent;
  std::uint64_t serial = 0;  ///< From 1. Tells it from earlier claims of the same offsets.
};

/// Keeps track of which offsets are taken, in whole cache lines. Every call takes logarithmic time.
class Arena {
 public:
  static constexpr std::uint64_t kLargestAlignment = 2 << 20;

  /// It has no end: the caller judges whether an offset is too high. Sizes are up to 2^60.
  explicit Arena(std::uint64_t start);
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  /// The lowest free, aligned offset from `from` on. `alignment` is a cache line or more.
  std::uint64_t find(std::uint64_t bytes, std::uint64_t alignment, std::uint64_t from = 0) const;
  /// `extent` is free, and starts on a cache line.
  void claim(const Extent& extent) { restore({extent, ++claims_}); }
  /// Undoes a release.
  void restore(const Claim& claim);
  /// Returns what was claimed there.
  Extent release(std::uint64_t offset);

  /// The claim that holds all of `extent`.
  std::optional<Claim> claim_around(const Extent& extent) const;

 private:
  struct Gaps;

  std::unique_ptr<Gaps> gaps_;
  std::uint64_t claims_ = 0;
  std::map<std::uint64_t, Claim> taken_;
};

}  // namespace landfall
