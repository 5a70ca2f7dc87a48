#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

namespace landfall {

static_assert(std::endian::native == std::endian::little, "structs travel as they lie in memory");

using Bytes = std::span<const std::byte>;

template <class T>
requires std::is_trivially_copyable_v<T> Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

inline void append(std::vector<std::byte>& message, Bytes bytes) {
  const std::size_t end = message.size();
  message.resize(end + bytes.size());
  if (!bytes.empty()) std::memcpy(&message[end], bytes.data(), bytes.size());
}

/// Removes a T from the front of `bytes`, if there is one.
template <class T>
requires std::is_trivially_copyable_v<T> std::optional<T> take(Bytes& bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return value;
}

/// Whether [offset, offset + count) lies in [0, size), without overflow.
constexpr bool fits(std::uint64_t offset, std::uint64_t count, std::uint64_t size) {
  return offset <= size && count <= size - offset;
}

constexpr std::uint64_t divide_up(std::uint64_t value, std::uint64_t unit) {
  return value / unit + (value % unit == 0 ? 0 : 1);
}

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return divide_up(value, unit) * unit;
}

inline constexpr std::size_t kCacheLine = 64;

}  // namespace landfall
