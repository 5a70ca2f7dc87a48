#include "rank.hpp"

namespace landfall::sim {

bool Rank::touch(int call, std::size_t index) {
  const Touch& mine = script_.calls[call].touches[index];
  const Extent& place = mine.place;
  if (mine.is_get()) {
    Queue<OneSided::CellIndex>& cells = attempt_.cells;
    if (cells.empty()) {
      const auto cell = one_sided_.get(mine.target, place.offset, place.bytes);
      if (!cell) return false;
      cells.push(*cell);
    }
    std::vector<std::byte> got(place.bytes);
    if (!one_sided_.take_reply(cells.front(), got)) return false;
    judges_.steps.on_got(call, mine, got);
    return true;
  }
  if (attempt_.posted++ == 0) judges_.steps.on_write(mine);
  Bytes rest = mine.contents.subspan(attempt_.done);
  if (mine.is_atomic) {
    const Operands swap{take<std::uint64_t>(rest).value(), 0, sizeof(std::uint64_t), Atomic::swap};
    return one_sided_.atomic(mine.target, place.offset, swap, false).has_value();
  }
  attempt_.done += one_sided_.put(mine.target, place.offset + attempt_.done, rest);
  return attempt_.done == place.bytes;
}

}  // namespace landfall::sim
