#include "area.hpp"

#include <cstring>
#include <utility>

#include "draw.hpp"

namespace workload {

void fill(std::span<std::byte> bytes, std::uint64_t tag) {
  std::size_t at = 0;
  for (; at + sizeof tag <= bytes.size(); at += sizeof tag) {
    const std::uint64_t word = scramble(tag + at);
    std::memcpy(&bytes[at], &word, sizeof word);
  }
  for (; at < bytes.size(); ++at) bytes[at] = static_cast<std::byte>(scramble(tag + at));
}

Area::Area(History& history, landfall::Allocation allocation, std::size_t lead)
    : history_(&history),
      allocation_(std::move(allocation)),
      lead_(lead),
      memory_(allocation_.bytes().subspan(lead)),
      expected_(memory_.size()) {
  write(all(), 1);
}

Area::Area(History& history, std::size_t bytes)
    : history_(&history), ordinary_(bytes), memory_(ordinary_), expected_(bytes) {
  write(all(), 1);
}

void Area::write(Range range, std::uint64_t tag) {
  fill(bytes(range), tag);
  expect(range, tag);
}

void Area::expect(Range range, std::uint64_t tag) {
  fill(std::span(expected_).subspan(range.offset, range.bytes), tag);
}

bool Area::as_expected(Range range) const {
  return std::memcmp(bytes(range).data(), expected_.data() + range.offset, range.bytes) == 0;
}

void Area::verify(std::string_view check, Range range) {
  if (as_expected(range)) return history_->compared(check, range.bytes, 0);
  std::size_t wrong = 0;
  std::size_t first = range.offset;
  for (std::size_t at = range.offset; at < range.offset + range.bytes; ++at) {
    if (memory_[at] == expected_[at]) continue;
    if (wrong++ == 0) first = at;
    expected_[at] = memory_[at];  // So that it is reported once.
  }
  // Bytes that came between the two comparisons were still late.
  history_->compared(check, range.bytes, std::max<std::size_t>(wrong, 1), first);
}

}  // namespace workload
