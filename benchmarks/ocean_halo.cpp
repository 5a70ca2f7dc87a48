// ocean-halo: the halo of a model's fields, with strided faces and corners, through Landfall or as
// models write it for MPI. Prints the slowest rank's mean microseconds for one.
// Usage: ocean-halo mpi|landfall EDGE LEVELS WIDTH STEPS
#include <fmt/format.h>
#include <mpi.h>

#include <cmath>
#include <cstring>
#include <string>

#include "slowest_rank.hpp"

namespace {

/// Two fields on a square box, in a periodic grid of ranks.
class Tile {
 public:
  Tile(char** sizes, int rank, int ranks)
      : edge(std::stoi(sizes[0])),
        levels(std::stoi(sizes[1])),
        width(std::stoi(sizes[2])),
        columns(static_cast<int>(std::sqrt(ranks))),
        rank_(rank),
        ranks_(ranks) {
    while (ranks % columns != 0) --columns;
    for (std::vector<double>& field : fields) field.assign(levels * side() * side(), rank);
  }

  int side() const { return edge + 2 * width; }
  int neighbour(int down, int right) const {
    return (rank_ - rank_ % columns + down * columns + ranks_) % ranks_ +
           (rank_ + right + columns) % columns;
  }
  /// Writes the cells that are sent, as a model's step would.
  void touch() {
    for (const int first : {width, edge}) {
      const auto rewrite = [&](double* row, int count) { std::fill_n(row, count, rank_); };
      each_row({first, width}, {width, edge}, rewrite);
      each_row({width, edge}, {first, width}, rewrite);
    }
  }
  void check() const {
    const auto place = [&](int index) { return index < width ? -1 : index / (width + edge); };
    for (const std::vector<double>& field : fields) {
      for (int at = 0; at < std::ssize(field); ++at) {
        if (field[at] != neighbour(place(at / side() % side()), place(at % side())))
          throw std::runtime_error("a cell is wrong");
      }
    }
  }

  struct Range {
    int first;
    int count;
  };
  void each_row(Range rows, Range cells, auto use) {
    for (std::vector<double>& field : fields) {
      for (int level = 0; level < levels; ++level) {
        for (int row = rows.first; row < rows.first + rows.count; ++row)
          use(&field[(level * side() + row) * side() + cells.first], cells.count);
      }
    }
  }

  int edge;
  int levels;
  int width;
  int columns;
  std::array<std::vector<double>, 2> fields;

 private:
  int rank_;
  int ranks_;
};

/// West and east, and then south and north with the corners: four messages, packed by hand.
void exchange_by_mpi(Tile& tile, std::array<std::vector<double>, 4>& buffers) {
  for (const int down : {0, 1}) {
    const auto face = [&](int first, auto use) {
      down == 1 ? tile.each_row({first, tile.width}, {0, tile.side()}, use)
                : tile.each_row({tile.width, tile.edge}, {first, tile.width}, use);
    };
    const int count = 2 * tile.levels * tile.width * (down == 1 ? tile.side() : tile.edge);
    std::array<MPI_Request, 4> requests{};
    const auto peer = [&](int end) {
      return tile.neighbour(down * (2 * end - 1), (1 - down) * (2 * end - 1));
    };
    for (const int end : {0, 1}) {
      MPI_Irecv(buffers[end].data(), count, MPI_DOUBLE, peer(end), end, MPI_COMM_WORLD,
                &requests[end]);
    }
    for (const int end : {0, 1}) {
      double* next = buffers[2 + end].data();
      face(end == 0 ? tile.width : tile.edge, [&](const double* row, int cells) {
        for (int i = 0; i < cells; ++i) *next++ = row[i];
      });
      MPI_Isend(buffers[2 + end].data(), count, MPI_DOUBLE, peer(end), 1 - end, MPI_COMM_WORLD,
                &requests[2 + end]);
    }
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    for (const int end : {0, 1}) {
      const double* next = buffers[end].data();
      face(end == 0 ? 0 : tile.width + tile.edge, [&](double* row, int cells) {
        for (int i = 0; i < cells; ++i) row[i] = *next++;
      });
    }
  }
}

/// In microseconds, without the touching.
double time_steps(Tile& tile, int steps, const std::function<void()>& exchange) {
  std::chrono::duration<double, std::micro> total{};
  for (int step = -steps / 10; step < steps; ++step) {
    tile.touch();
    const auto start = Clock::now();
    exchange();
    if (step >= 0) total += Clock::now() - start;
  }
  tile.check();
  return total.count() / steps;
}

void run_mpi(char** sizes, int steps) {
  int rank = 0;
  int ranks = 0;
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  Tile tile(sizes, rank, ranks);
  std::array<std::vector<double>, 4> buffers;
  buffers.fill(std::vector<double>(2 * tile.levels * tile.width * tile.side()));
  double time = time_steps(tile, steps, [&] { exchange_by_mpi(tile, buffers); });
  MPI_Allreduce(MPI_IN_PLACE, &time, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) fmt::print("{:.1f}\n", time);
  MPI_Finalize();
}

void run_landfall(char** sizes, int steps) {
  landfall::Job job;
  Tile tile(sizes, job.rank(), job.size());
  const int rows = job.size() / tile.columns;
  const landfall::GridStorage storage{.margins = tile.width, .layers = tile.levels};
  landfall::HaloPlan halo(
      landfall::Decomposition::even(job.world(), {rows * tile.edge, tile.columns * tile.edge},
                                    {rows, tile.columns}),
      {grid_array(tile.fields[0], storage), grid_array(tile.fields[1], storage)},
      {.widths = tile.width, .periodic = true});
  const double time = time_steps(tile, steps, [&] { halo.run(); });
  const double slowest = job.world().allreduce(time, landfall::Reduction::max);
  if (job.rank() == 0) fmt::print("{:.1f}\n", slowest);
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 6) throw std::invalid_argument("give mpi|landfall EDGE LEVELS WIDTH STEPS");
  (std::strcmp(argv[1], "mpi") == 0 ? run_mpi : run_landfall)(argv + 2, std::stoi(argv[5]));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "ocean-halo: {}\n", error.what());
  return 1;
}
