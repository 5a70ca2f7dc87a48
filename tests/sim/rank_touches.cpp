#include "rank.hpp"

namespace landfall::sim {

bool Rank::touch(int call, std::size_t index) {
  const Touch& mine = script_.calls[call].touches[index];
  const Extent& place = mine.place;
  if (!attempt_.remote) {
    attempt_.remote = one_sided_.begin(mine.target, place.offset);
    if (mine.is_get()) {
      touched_.resize(place.bytes);
      // A load leaves nothing to ask for.
      if (one_sided_.load(mine.target, place.offset, touched_))
        attempt_.remote->offset += place.bytes;
    } else {
      judges_.steps.on_write(mine);
    }
  }
  OneSided::Remote& remote = *attempt_.remote;
  const std::uint64_t done = remote.offset - place.offset;
  if (mine.is_get()) {
    std::span rest = std::span(touched_).subspan(done);
    if (!one_sided_.get(remote, rest) || !one_sided_.is_done(remote.serial)) return false;
    judges_.steps.on_got(call, mine, touched_);
    return true;
  }
  Bytes rest = mine.contents.subspan(done);
  if (!mine.is_atomic) return one_sided_.put(remote, rest);
  const Operands swap{take<std::uint64_t>(rest).value(), 0, sizeof(std::uint64_t), Atomic::swap};
  return one_sided_.atomic(remote, swap, false);
}

}  // namespace landfall::sim
