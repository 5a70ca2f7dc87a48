#pragma once

#include <array>

#include "base/extent.hpp"
#include "shm/bell.hpp"

namespace landfall {

/// What is done to a buffer.
enum class Use : std::uint8_t { read, write };

/// Addresses from here on are no real ones. They name lent bytes that have gaps, or that only their
/// owner can copy.
inline constexpr std::uint64_t kOwnersAddresses = std::uint64_t{1} << 63;

/// How a lane or a neighbour has a rank copy that rank's own memory, which needs no rights. They
/// take turns. All zeroes is a free request.
struct CopyRequest {
  static constexpr std::size_t kMostParts = 256;
  static constexpr std::size_t kMostBytes = 256 << 10;

  /// The owner moves it on from `asked`, and the borrower from all others.
  enum class State : std::uint32_t { free, taken, asked, answered };

  Bell owner_bell;
  Bell borrower_bell;
  std::atomic<State> state;
  Use use;
  std::uint32_t count;
  std::uint32_t copied;  ///< The answer: how many parts were lent.
  std::array<Extent, kMostParts> parts;
  alignas(4096) std::array<std::byte, kMostBytes> bytes;  ///< Of the parts, one after another.
};

}  // namespace landfall
