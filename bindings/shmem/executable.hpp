// Where the executable keeps its variables and constants, and which PEs run the same one.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "landfall/team.hpp"

namespace landfall::shmem {

struct Segment {
  std::byte* start = nullptr;
  std::size_t bytes = 0;

  bool holds(const void* address, std::size_t count) const {
    const auto offset =
        reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(start);
    return offset < bytes && count <= bytes - offset;
  }

  /// Its part from `first` up to `end`, which may be empty.
  Segment between(std::byte* first, std::byte* end) const {
    first = std::max(first, start);
    end = std::min(end, start + bytes);
    return {first, first < end ? static_cast<std::size_t>(end - first) : 0};
  }
};

std::size_t page_bytes();

/// Whole pages of the executable's variables.
const std::vector<Segment>& variable_pages();

/// Fills `pages` with what the executable's file has for them, if anything. False if it cannot be
/// read. It allocates nothing.
bool load_first_values(const Segment& pages);
/// The last of `pages`, for which the file has nothing. All lie in one of variable_pages().
Segment zeros_at_first(Segment pages);

/// Whether the bytes are read-only as they come from the executable's file, and so the same in
/// every process that runs it. Constants that the loader fills with addresses are not.
bool is_constant(const void* address, std::size_t bytes);

/// Collective. Finds the answers for runs_this_executable.
void compare_executables(const Team& world);
bool runs_this_executable(int pe);

/// Whether reading the bytes here gives what `pe` has.
inline bool is_same_constant(const void* address, std::size_t bytes, int pe) {
  return is_constant(address, bytes) && runs_this_executable(pe);
}

}  // namespace landfall::shmem
