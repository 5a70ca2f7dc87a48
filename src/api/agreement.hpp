#pragma once

#include <initializer_list>

#include "landfall/grid.hpp"

namespace landfall {

/// An argument that all members must give alike, as a hash.
struct CommonArgument {
  const char* name;
  std::optional<std::uint64_t> hash;  ///< None from a member to which it does not matter.
};

/// Collective. Throws Code::mismatch on all members, naming the first argument that differs.
void agree_on(const Team& team, const char* call, std::initializer_list<CommonArgument> arguments);

/// Of what members must have alike in an array.
std::uint64_t hash_of_cells(const GridArray& array);

}  // namespace landfall
