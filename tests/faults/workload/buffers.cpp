#include "buffers.hpp"

#include "side.hpp"

namespace workload {
namespace {

constexpr std::size_t kSymmetric = 2;

Buffers::Pair two_of(std::span<Area* const> areas, Draw& draw) {
  const std::size_t first = draw.below(areas.size());
  const std::size_t distance = draw.one_in(6) ? 0 : 1 + draw.below(areas.size() - 1);
  return {*areas[first], *areas[(first + distance) % areas.size()]};
}

}  // namespace

Buffers::Buffers(Rank& rank, std::size_t lead) {
  constexpr std::array kMemories = {Memory::symmetric, Memory::symmetric, Memory::engine_private,
                                    Memory::ordinary, Memory::ordinary};
  const std::size_t bytes = Side::area_bytes(rank.job().size(), rank.block());
  for (std::size_t i = 0; i < areas_.size(); ++i) {
    areas_[i] = &rank.new_area(kMemories.at(i), bytes, i == 0 ? lead : 0);
  }
}

Buffers::Pair Buffers::any(Draw& own, std::uint64_t step) const {
  const std::span<Area* const> all(areas_);
  if (Draw(step).one_in(3)) return two_of(all.subspan(kSymmetric), own);
  return two_of(own.one_in(2) ? all.first(kSymmetric) : all, own);
}

Buffers::Pair Buffers::mostly_unreachable(Draw& own) const {
  return two_of(std::span(areas_).subspan(own.one_in(6) ? 0 : kSymmetric), own);
}

Buffers::Pair Buffers::others(Pair pair, Draw& own) const {
  std::vector<Area*> rest(areas_.begin(), areas_.end());
  std::erase_if(rest, [&](Area* area) { return area == &pair.send || area == &pair.receive; });
  return two_of(rest, own);
}

void Buffers::verify(std::string_view check) const {
  for (Area* area : areas_) area->verify(check);
}

}  // namespace workload
