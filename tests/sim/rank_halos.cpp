#include "rank_halos.hpp"

#include "grid/boxes.hpp"

namespace landfall::sim {

PlayedHalo::Drawn::Drawn(std::uint64_t seed, int ranks) {
  test::GridDice dice(seed);
  while (shape.empty() || shape.size() > 3) shape = dice.shape();
  boxes = seed % 2 == 0 ? cut_evenly(shape, {}, ranks) : dice.boxes(shape, ranks);
  for (GridBox& box : boxes) box = checked_box(shape, box);
  options = dice.halo(shape.size());
  layers = dice.between(1, std::array{400, 40, 4}[shape.size() - 1]);
}

PlayedHalo::PlayedHalo(Halos& halos, std::uint64_t seed, int rank, Places& places)
    : halos_(halos),
      seed_(seed),
      rank_(rank),
      places_(places),
      drawn_(seed, halos.parts().node.job.ranks),
      array_(drawn_.boxes[rank],
             test::GridDice(hash_of(seed, rank))
                 .storage(drawn_.options.widths, drawn_.options.widths_after, drawn_.layers)),
      bytes_(array_.array().bytes) {
  const std::vector<HaloLink> links =
      halo_links(drawn_.shape, drawn_.boxes, rank, std::array{array_.array()},
                 {drawn_.options, drawn_.shape.size()});
  exchange_ = &halos.add(std::make_unique<HaloExchange>(halos.parts(), links));
  const Node& node = halos.parts().node;
  for (const HaloLink& link : links) {
    if (node.job.places[link.rank].node == node.index)
      places[{rank, link.rank}] = exchange_->place_for(link.rank);
  }
  fill();
}

void PlayedHalo::fill() {
  array_.fill(drawn_.boxes[rank_], ++step_);
  freeze();
}

void PlayedHalo::check_untouched(const char* promise) const {
  if (held_ && *held_ != array_.values())
    throw Violation("{}: a halo wrote to the array that rank {} holds", promise, rank_);
}

void PlayedHalo::release() {
  if (!exchange_->is_idle()) return;
  if (step_ == 1) exchange_->connect(seed_, [&](int other) { return places_.at({other, rank_}); });
  check_untouched("P2");
  held_.reset();
  halos_.release(*exchange_, {&bytes_, 1});
}

void PlayedHalo::start() {
  release();
  exchange_->pack();
  exchange_->start();
}

bool PlayedHalo::conclude() {
  if (!exchange_->is_idle()) return false;
  const auto origin_of = [&](const Indices& cell) {
    return test::origin_in_halo(drawn_.shape, drawn_.boxes, drawn_.boxes[rank_], drawn_.options,
                                cell);
  };
  if (array_.values() != array_.model(step_, origin_of))
    throw Violation("P1: rank {} has wrong cells after step {} of a halo", rank_, step_);
  fill();
  return true;
}

void PlayedHalo::retire() {
  check_untouched("P2");
  halos_.retire(*exchange_);
  freeze();
}

}  // namespace landfall::sim
