#pragma once

#include <functional>
#include <vector>

#include "landfall/exchange.hpp"

namespace landfall {

/// What a member gives to Team::split.
struct Wish {
  int colour;
  int key;

  auto operator<=>(const Wish&) const = default;
};

/// Collective over a team of `size`, on which `run` runs an exchange. Returns the members that have
/// the colour of this one, by key and then by rank. For a negative colour they mean nothing.
std::vector<int> find_fellows(int member, int size, Wish wish,
                              const std::function<void(const Exchange&)>& run);

}  // namespace landfall
