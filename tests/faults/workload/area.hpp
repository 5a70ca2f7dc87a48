#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "history.hpp"

namespace workload {

struct Range {
  std::size_t offset = 0;
  std::size_t bytes = 0;
};

/// Contents that depend on the tag and on the position.
void fill(std::span<std::byte> bytes, std::uint64_t tag);

/// Memory that the library may touch, beside a private copy of what it should hold.
class Area {
 public:
  /// Watches all of `allocation` but its first `lead` bytes.
  Area(History& history, landfall::Allocation allocation, std::size_t lead = 0);
  /// Ordinary memory, out of the engine's reach.
  Area(History& history, std::size_t bytes);

  std::span<std::byte> bytes(Range range) const {
    return memory_.subspan(range.offset, range.bytes);
  }
  Range all() const { return {0, memory_.size()}; }
  /// How far the allocation reaches below the watched bytes.
  std::size_t lead() const { return lead_; }
  bool engine_writes() const { return ordinary_.empty(); }

  /// The owner writes.
  void write(Range range, std::uint64_t tag);
  /// Somebody else should write.
  void expect(Range range, std::uint64_t tag);
  bool as_expected(Range range) const;
  /// Compares, and records the outcome under the name `check`.
  void verify(std::string_view check, Range range);
  void verify(std::string_view check) { verify(check, all()); }

 private:
  History* history_;
  landfall::Allocation allocation_;
  std::vector<std::byte> ordinary_;
  std::size_t lead_ = 0;
  std::span<std::byte> memory_;
  std::vector<std::byte> expected_;
};

}  // namespace workload
