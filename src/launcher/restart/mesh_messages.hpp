#pragma once

#include <charconv>
#include <cstdint>
#include <string>

namespace landfall::mesh_messages {

/// Follows the join. Fields: the caller's incarnation, the number of its call, its address, and its
/// detours.
inline constexpr const char* kCall = "call";
/// The listener's only message. Fields: its incarnation, and how many addresses it knows.
inline constexpr const char* kWelcome = "welcome";
/// Field: 1 if the sender wants to hear the receiver, or else 0.
inline constexpr const char* kWant = "want";
/// Five fields for each launcher: its rank, incarnation, address and detours, and 1 if the sender
/// hears it.
inline constexpr const char* kDirectory = "directory";

template <class Number = std::uint64_t>
Number number_in(const std::string& field, Number otherwise = 0) {
  std::from_chars(field.data(), field.data() + field.size(), otherwise);
  return otherwise;
}

}  // namespace landfall::mesh_messages
