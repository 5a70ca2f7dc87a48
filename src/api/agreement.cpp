#include "api/agreement.hpp"

#include <fmt/format.h>

#include <vector>

#include "base/hash.hpp"

namespace landfall {

void agree_on(const Team& team, const char* call, std::initializer_list<CommonArgument> arguments) {
  // The largest of each hash and of its complement. Below them stands the rank that gave it.
  constexpr std::uint64_t kRankBits = 0xffff;
  std::vector<std::uint64_t> extremes;
  for (const CommonArgument& argument : arguments) {
    const std::uint64_t hash = scramble(argument.hash.value_or(0));
    for (const std::uint64_t each : {hash, ~hash})
      extremes.push_back(argument.hash ? (each | kRankBits) - team.rank() : 0);
  }
  team.allreduce(extremes, Reduction::max);
  const std::uint64_t* pair = extremes.data();
  for (const CommonArgument& argument : arguments) {
    if (pair[0] != 0 && (pair[0] | kRankBits) != (~pair[1] | kRankBits)) {
      const auto [one, other] = std::minmax({~pair[0] & kRankBits, ~pair[1] & kRankBits});
      throw Error(Code::mismatch,
                  fmt::format("{}: ranks {} and {} differ in {}", call, one, other, argument.name));
    }
    pair += 2;
  }
}

std::uint64_t hash_of_cells(const GridArray& array) {
  return hash_text(array.tag.name(), hash_of(array.element_bytes, array.storage.layers));
}

}  // namespace landfall
