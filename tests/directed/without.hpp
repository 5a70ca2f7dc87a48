#pragma once

#include <algorithm>
#include <cstdlib>
#include <map>
#include <string_view>
#include <tuple>

#include "../planted/bugs.hpp"

namespace landfall::directed {

/// Whether this part of the protocol is left out: see parts.cmake.
inline bool lacks(std::string_view part) {
  static const char* const kName = std::getenv("WITHOUT");
  if (kName == nullptr) return false;
  const std::string_view name = kName;
  return part == name || part == name.substr(0, name.find('.'));
}

/// Where the last block from each source has landed, as if a region were never closed.
class OldPlaces {
 public:
  void forget() { places_.clear(); }
  void expect(const void* socket, const auto& block) { next_ = &place_of(socket, block); }
  void note(std::byte* place) { *next_ = place; }
  void write(const void* socket, const auto& block) {
    if (block.header.kind != decltype(block.header.kind)::put) return;
    if (std::byte* place = place_of(socket, block)) std::ranges::copy(block.payload, place);
  }

 private:
  std::byte*& place_of(const void* socket, const auto& block) {
    const auto& address = block.header.address;
    return places_[{socket, address.target, address.source, address.offset}];
  }

  std::map<std::tuple<const void*, int, std::uint32_t, std::uint64_t>, std::byte*> places_;
  std::byte** next_ = nullptr;
};

inline OldPlaces old_places;

}  // namespace landfall::directed
