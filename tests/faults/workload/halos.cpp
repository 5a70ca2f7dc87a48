#include "halos.hpp"

#include <thread>

namespace workload {
namespace {

/// A rank's array has 3 x 3 cells, with its own in the middle.
constexpr int kCells = 9;
constexpr int kOwnCell = 4;

}  // namespace

Halos::Halos(Rank& rank, Draw shared) : rank_(&rank) {
  const int ranks = rank.job().size();
  for (int columns = 2; columns * columns <= ranks; ++columns) {
    if (ranks % columns == 0) columns_ = columns;
  }
  for (const Memory memory : {Memory::ordinary, Memory::engine_private, Memory::symmetric})
    make(entries_.emplace_back(&rank.new_area(memory, kCells * rank.block())), shared);
}

void Halos::make(Entry& entry, Draw& shared) {
  const landfall::Team& world = rank_->world().team;
  entry = {entry.area, {}, shared.size(rank_->block()), shared.next(), 0, shared.one_in(2)};
  entry.area->write(entry.area->all(), entry.name);
  const landfall::Indices shape{world.size() / columns_, columns_};
  const landfall::GridArray array{
      entry.area->bytes({0, kCells * entry.block}), entry.block, {}, {.margins = 1}};
  rank_->history().call("plan_halo", [&] {
    entry.halo = landfall::HaloPlan(landfall::Decomposition::even(world, shape, shape), {array},
                                    {.widths = 1, .periodic = true, .corners = entry.has_corners});
  });
}

void Halos::replace(Draw& shared) {
  Entry& entry = entries_[1 + shared.below(entries_.size() - 1)];
  entry.halo.reset();
  make(entry, shared);
}

void Halos::run(Draw& shared, const std::function<void()>& meanwhile) {
  std::vector<Entry*> started;
  for (Entry& entry : entries_) {
    if (!shared.one_in(3)) start(*started.emplace_back(&entry));
  }
  meanwhile();
  const std::uint64_t first = rank_->own().below(entries_.size());
  for (std::size_t turn = 0; turn < started.size(); ++turn)
    finish(*started[(first + turn) % started.size()]);
}

void Halos::start(Entry& entry) {
  const Range own{kOwnCell * entry.block, entry.block};
  entry.area->verify("held", entry.is_released ? own : entry.area->all());
  entry.area->write(own, tag_of(entry.name, ++entry.steps, rank_->job().rank()));
  rank_->history().call("start_halo", [&] { entry.halo->start(); });
  entry.area->write(own, rank_->own().next());
}

void Halos::finish(Entry& entry) {
  const bool polls = rank_->own().one_in(4);
  rank_->history().call("wait_halo", [&] {
    // A step that was over before a fault would still succeed, and the checker knows no such call.
    rank_->job().check();
    if (!polls) entry.halo->wait();
    while (polls && !entry.halo->test())
      std::this_thread::sleep_for(std::chrono::microseconds(300));
  });
  const int ranks = rank_->job().size();
  const int me = rank_->job().rank();
  for (int cell = 0; cell < kCells; ++cell) {
    if (cell == kOwnCell || (cell % 2 == 0 && !entry.has_corners)) continue;
    const int row_start = (me - me % columns_ + (cell / 3 - 1) * columns_ + ranks) % ranks;
    const int source = row_start + (me + cell % 3 - 1 + columns_) % columns_;
    entry.area->expect({cell * entry.block, entry.block}, tag_of(entry.name, entry.steps, source));
  }
  entry.area->verify("block");
  rank_->read_slowly();
  entry.area->verify("held");
  entry.is_released = rank_->own().one_in(2);
  if (entry.is_released) rank_->history().call("release_halo", [&] { entry.halo->release(); });
}

}  // namespace workload
