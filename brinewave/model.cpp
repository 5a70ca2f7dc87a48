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
  std::ranges::fill(cells_, 0);
  slab_.for_each([&](std::size_t x, std::size_t y, Complex& cell) { cell = initial(x, y); });
  audit_.check(slab_);
}

void Model::begin_step() {
  const auto lines = static_cast<int>(slab_.lines());
  for (int line = 0; line < lines; ++line) {
    if (line != 0) transpose_.ready(line, lines);  // Each tile is stored line by line.
    dispersion().focus_and_apply(slab_, line, focusing_owed_ + kTimeStep / 2);
  }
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
  dispersion().apply(slab_);
  focusing_owed_ = kTimeStep / 2;
}

void Model::settle() {
  focus(slab_, std::exchange(focusing_owed_, 0));
  audit_.check(slab_);
}

const landfall::Decomposition& Model::cut(const landfall::Team& world, Axis axis) {
  std::optional<landfall::Decomposition>& known = cuts_[static_cast<int>(axis)];
  if (known) return *known;
  const Grid& grid = slab_.grid();
  if (grid.padding_x + grid.padding_y == 0)
    return known.emplace(landfall::Decomposition::even(world, grid.cells()));
  const auto start = [&](int rank) { return grid.start(other(axis), rank) * grid.extent(axis); };
  const std::size_t first = start(world.rank());
  return known.emplace(world, grid.cells(),
                       landfall::GridBox{first, start(world.rank() + 1) - first});
}

void Model::checkpoint(landfall::Job& job, int step, const Sea& sea) {
  using landfall::named;
  audit_.check(slab_);
  const landfall::Decomposition& lines = cut(job.world(), slab_.along());
  const std::size_t length = slab_.grid().extent(slab_.along());
  saved_lines_.resize(lines.box().cells());
  for (std::size_t line = 0; line < saved_lines_.size() / length; ++line)
    slab_.read_line(line, std::span(saved_lines_).subspan(line * length, length));
  job.checkpoint(step, named("field", saved_lines_, lines), named("along", slab_.along()),
                 named("focusing_owed", focusing_owed_),
                 named("transposes", audit_.totals().transposes),
                 named("bytes_checked",
                       job.world().allreduce(audit_.bytes_checked(), landfall::Reduction::sum)),
                 named("sea", sea));
}

std::optional<std::uint64_t> Model::restore_lines(landfall::Job& job, Sea& sea) {
  using landfall::named;
  Axis along = Axis::y;
  Audit::Totals& totals = audit_.totals();
  const auto restore = [&] {
    const landfall::Decomposition& lines = cut(job.world(), along);
    saved_lines_.resize(lines.box().cells());
    return job.restore(named("field", saved_lines_, lines), named("along", along),
                       named("focusing_owed", focusing_owed_),
                       named("transposes", totals.transposes),
                       named("bytes_checked", totals.bytes_checked), named("sea", sea));
  };
  const std::optional<std::uint64_t> step = restore();
  if (!step) return step;
  // Only the checkpoint tells which way its lines run.
  if (!std::ranges::equal(cut(job.world(), along).boxes(), cut(job.world(), Axis::y).boxes()))
    restore();
  if (job.rank() != 0) totals.bytes_checked = 0;
  slab_.set_along(along);
  std::ranges::fill(cells_, 0);
  const std::size_t length = slab_.grid().extent(along);
  for (std::size_t line = 0; line < saved_lines_.size() / length; ++line)
    slab_.write_line(line, std::span(saved_lines_).subspan(line * length, length));
  return step;
}

int Model::restore(landfall::Job& job, const Sea& sea) {
  Sea saved = sea;
  std::optional<std::uint64_t> step;
  // Up to version 0.5.1 the cells were saved as they lay, and 0.5.0 did not name its sea.
  if (const std::size_t arrays = job.saved_sizes().size(); arrays == 4 || arrays == 5) {
    Axis along = slab_.along();
    step = arrays == 4 ? job.restore(cells_, along, focusing_owed_, audit_.totals())
                       : job.restore(cells_, along, focusing_owed_, audit_.totals(), saved);
    slab_.set_along(along);
  } else {
    step = restore_lines(job, saved);
  }
  if (saved != sea) {
    throw CheckFailed(
        fmt::format("the checkpoint is of --grid {}x{} --seed {}, and this run has --grid {}x{} "
                    "--seed {}. Another sea needs another folder",
                    saved.cells_x, saved.cells_y, saved.seed, sea.cells_x, sea.cells_y, sea.seed));
  }
  return static_cast<int>(step.value_or(0));
}

}  // namespace brinewave
