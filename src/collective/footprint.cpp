#include "collective/footprint.hpp"

#include <algorithm>

namespace landfall {

Footprint::Footprint(const Side& side, const std::byte* buffer)
    : side_(&side), buffer_(reinterpret_cast<std::uintptr_t>(buffer)), hull_(side.callers_hull()) {
  hull_.offset += buffer_;
}

const std::vector<Extent>& Footprint::pieces(const Stamina& stamina) const {
  if (!pieces_.empty()) return pieces_;
  pieces_ = side_->pieces(stamina);
  for (Extent& piece : pieces_) piece.offset += buffer_;
  return pieces_;
}

std::optional<Comb> Footprint::comb() const {
  if (side_->packing.empty()) return std::nullopt;
  Comb comb = side_->packing.comb();
  comb.offset += buffer_;
  return comb;
}

bool Footprint::overlaps(const Extent& addresses, const Stamina& stamina) const {
  return overlap(hull_, addresses) &&
         std::ranges::any_of(pieces(stamina),
                             [&](const Extent& piece) { return overlap(piece, addresses); });
}

bool Footprint::may_overlap(const Footprint& other) const {
  if (!overlap(hull_, other.hull_)) return false;
  const auto one = comb(), two = other.comb();
  return !one || !two || !one->passes(*two);
}

bool Footprint::overlaps(const Footprint& other, const Stamina& stamina,
                         const Extent& except) const {
  // Listing the elements of a large field takes seconds, under the rank's lock.
  if (!may_overlap(other)) return false;
  const auto is_excepted = [&](const Extent& piece) {
    return piece.offset == except.offset && piece.bytes == except.bytes;
  };
  auto mine = pieces(stamina).begin();
  auto theirs = other.pieces(stamina).begin();
  while (mine != pieces_.end() && theirs != other.pieces_.end()) {
    stamina.spend();
    if (overlap(*mine, *theirs) && !(is_excepted(*mine) && is_excepted(*theirs))) return true;
    ++(mine->offset + mine->bytes <= theirs->offset + theirs->bytes ? mine : theirs);
  }
  return false;
}

}  // namespace landfall
