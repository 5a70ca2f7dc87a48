#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "history.hpp"
#include "pages.hpp"

namespace workload {

struct Range {
  std::size_t offset = 0;
  std::size_t bytes = 0;
};

enum class Memory { symmetric, engine_private, ordinary };

/// Contents that depend on the tag and on the position.
void fill(std::span<std::byte> bytes, std::uint64_t tag);

/// Memory that the library may touch, beside a private copy of what it should hold.
class Area {
 public:
  /// Watches all of `allocation` but its first `lead` bytes.
  Area(History& history, Memory memory, landfall::Allocation allocation, std::size_t lead = 0);
  /// Ordinary memory.
  Area(History& history, std::size_t bytes);

  Memory memory() const { return memory_; }
  std::span<std::byte> bytes(Range range) const {
    return bytes_.subspan(range.offset, range.bytes);
  }
  std::span<const std::byte> expected(Range range) const {
    return std::span(expected_).subspan(range.offset, range.bytes);
  }
  Range all() const { return {0, bytes_.size()}; }
  /// How far the allocation reaches below the watched bytes.
  std::size_t lead() const { return lead_; }

  /// The owner writes.
  void write(Range range, std::uint64_t tag);
  void write(std::size_t offset, std::span<const std::byte> contents);
  /// Somebody else should write.
  void expect(Range range, std::uint64_t tag);
  void expect(std::size_t offset, std::span<const std::byte> contents);
  bool as_expected(Range range) const;
  /// Compares, and records the outcome under the name `check`.
  void verify(std::string_view check, Range range);
  void verify(std::string_view check) { verify(check, all()); }

  /// Frees the pages, and takes the same addresses again. The next write, expect or verify records
  /// under the name `check` whether anybody has read or written them meanwhile.
  void give_back(const char* check);
  /// Makes that check now, because the area is about to be used again.
  void reuse();

 private:
  History* history_;
  Memory memory_;
  landfall::Allocation allocation_;
  std::optional<Pages> pages_;
  std::span<std::byte> freed_;
  const char* freed_check_ = nullptr;
  std::size_t lead_ = 0;
  std::span<std::byte> bytes_;
  std::vector<std::byte> expected_;
};

}  // namespace workload
