#include "model.hpp"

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

void Model::checkpoint(landfall::Job& job, int step) {
  audit_.check(slab_);
  job.checkpoint(step, cells_, slab_.along(), focusing_owed_, audit_.totals());
}

int Model::restore(landfall::Job& job) {
  Axis along = slab_.along();
  const auto step = job.restore(cells_, along, focusing_owed_, audit_.totals());
  slab_.set_along(along);
  return static_cast<int>(step.value_or(0));
}

}  // namespace brinewave
