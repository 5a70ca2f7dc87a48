#include "buffers.hpp"

#include "transfer.hpp"

namespace workload {

Buffers::Buffers(Rank& rank, std::size_t lead) {
  constexpr std::array kMemories = {Memory::symmetric, Memory::symmetric, Memory::engine_private,
                                    Memory::ordinary, Memory::ordinary};
  const std::size_t bytes = Transfer::area_bytes(rank.job().size(), rank.block());
  for (std::size_t i = 0; i < areas_.size(); ++i) {
    areas_[i] = &rank.new_area(kMemories.at(i), bytes, i == 0 ? lead : 0);
  }
}

Buffers::Pair Buffers::any(Draw& draw) const {
  const std::size_t choices = draw.one_in(2) ? 2 : areas_.size();
  const std::size_t first = draw.below(choices);
  return {*areas_[first], *areas_[(first + 1 + draw.below(choices - 1)) % choices]};
}

void Buffers::verify(std::string_view check) const {
  for (Area* area : areas_) area->verify(check);
}

}  // namespace workload
