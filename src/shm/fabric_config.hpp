#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace landfall {

/// After a cut both ends must connect anew, and probes wait behind the data in a ring.
/// A fabric therefore gets this much beyond the silence limit. More would make errors late.
inline constexpr Duration kCardsPatience = std::chrono::milliseconds(800);

/// One of libfabric's providers, such as "verbs;ofi_rxm". It ends with a zero.
using ProviderName = std::array<char, 64>;

/// What an engine is told about `--transport fabric`.
struct FabricConfig {
  bool is_used;
  /// The provider that was asked for, if any. The engine replaces it by the one that it has opened.
  ProviderName provider;
  bool has_fixed_ports;  ///< A lane then listens on the number of its UDP port.
};

/// What a peer needs to write to one lane's rings.
struct CardAddress {
  std::array<std::byte, 64> name;  ///< In the provider's own format.
  std::uint64_t base;
  std::uint64_t key;
};

}  // namespace landfall
