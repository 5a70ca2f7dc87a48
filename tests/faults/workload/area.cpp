#include "area.hpp"

#include <algorithm>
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

Area::Area(History& history, Memory memory, landfall::Allocation allocation, std::size_t lead)
    : history_(&history),
      memory_(memory),
      allocation_(std::move(allocation)),
      lead_(lead),
      bytes_(allocation_.bytes().subspan(lead)),
      expected_(bytes_.size()) {
  write(all(), 1);
}

Area::Area(History& history, std::size_t bytes)
    : history_(&history),
      memory_(Memory::ordinary),
      pages_(std::in_place, bytes),
      bytes_(pages_->bytes()),
      expected_(bytes) {
  write(all(), 1);
}

void Area::write(Range range, std::uint64_t tag) {
  reuse();
  fill(bytes(range), tag);
  expect(range, tag);
}

void Area::write(std::size_t offset, std::span<const std::byte> contents) {
  reuse();
  std::ranges::copy(contents, &bytes_[offset]);
  expect(offset, contents);
}

void Area::expect(std::size_t offset, std::span<const std::byte> contents) {
  reuse();
  std::ranges::copy(contents, &expected_[offset]);
}

void Area::expect(Range range, std::uint64_t tag) {
  reuse();
  fill(std::span(expected_).subspan(range.offset, range.bytes), tag);
}

bool Area::as_expected(Range range) const {
  return std::memcmp(bytes(range).data(), expected_.data() + range.offset, range.bytes) == 0;
}

void Area::verify(std::string_view check, Range range) {
  reuse();
  if (as_expected(range)) return history_->compared(check, range.bytes, 0);
  std::size_t wrong = 0;
  std::size_t first = range.offset;
  for (std::size_t at = range.offset; at < range.offset + range.bytes; ++at) {
    if (bytes_[at] == expected_[at]) continue;
    if (wrong++ == 0) first = at;
    expected_[at] = bytes_[at];  // So that it is reported once.
  }
  // Bytes that came between the two comparisons were still late.
  history_->compared(check, range.bytes, std::max<std::size_t>(wrong, 1), first);
}

void Area::give_back(const char* check) {
  reuse();
  if (pages_) pages_->replace();
  freed_ = pages_ ? bytes_ : punch_pages(bytes_);
  if (freed_.empty()) return;
  std::fill_n(&expected_[freed_.data() - bytes_.data()], freed_.size(), std::byte{0});
  freed_check_ = check;
}

void Area::reuse() {
  if (freed_check_ == nullptr) return;
  history_->compared(std::exchange(freed_check_, nullptr), freed_.size(), touched_bytes(freed_));
}

}  // namespace workload
