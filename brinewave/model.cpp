#include "model.hpp"

#include <fmt/format.h>

#include <utility>

namespace brinewave {

// No one-sided call names the buffers, so they are private, and any grid fits without --heap.
Model::Model(landfall::Job& job, const Grid& grid, const Field& initial)
    : cells_(job.allocate_private<Complex>(grid.slab_cells())),
      arrivals_(job.allocate_private<Complex>(grid.slab_cells())),
      transpose_(job.world().plan_alltoall(cells_, arrivals_)),
      slab_(grid, job.rank(), cells_),
      along_x_(grid, Axis::x),
      along_y_(grid, Axis::y),
      audit_(job.world(), grid) {
  slab_.for_each([&](std::size_t x, std::size_t y, Complex& cell) { cell = initial(x, y); });
  audit_.check(slab_);
}

void Model::begin_step() {
  focus(slab_, focusing_owed_ + kTimeStep / 2);
  disperse();
  transpose_.start();
  audit_.note_sent(cells_);
  audit_.check(slab_);
}

std::span<Complex> Model::await_tiles() {
  transpose_.wait();
  return arrivals_;
}

void Model::end_step() {
  audit_.note_received(arrivals_);
  slab_.turn(arrivals_);
  transpose_.release();  // The next step's blocks may land during the arithmetic.
  disperse();
  focusing_owed_ = kTimeStep / 2;
}

void Model::settle() {
  focus(slab_, std::exchange(focusing_owed_, 0));
  audit_.check(slab_);
}

void Model::checkpoint(landfall::Job& job, int step, const Sea& sea) {
  audit_.check(slab_);
  job.checkpoint(step, cells_, slab_.along(), focusing_owed_, audit_.totals(), sea);
}

int Model::restore(landfall::Job& job, const Sea& sea) {
  Axis along = slab_.along();
  Sea saved = sea;
  // The checkpoints of version 0.5.0 do not name their sea.
  const auto step = job.saved_sizes().size() == 4
                        ? job.restore(cells_, along, focusing_owed_, audit_.totals())
                        : job.restore(cells_, along, focusing_owed_, audit_.totals(), saved);
  if (saved != sea) {
    throw CheckFailed(
        fmt::format("the checkpoint is of --grid {}x{} --seed {}, and this run has --grid {}x{} "
                    "--seed {}. Another sea needs another folder",
                    saved.cells_x, saved.cells_y, saved.seed, sea.cells_x, sea.cells_y, sea.seed));
  }
  slab_.set_along(along);
  return static_cast<int>(step.value_or(0));
}

}  // namespace brinewave
