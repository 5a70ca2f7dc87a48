// mpi-bench: landfall-bench's options, workload and loop, with MPI making the exchange.
#include <fmt/format.h>
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <array>
#include <limits>
#include <stdexcept>

#include "bench/step_loop.hpp"

namespace landfall::bench {
namespace {

/// One buffer with its blocks, in MPI's terms.
struct MpiSide {
  explicit MpiSide(const Side& side)
      : counts(side.counts.begin(), side.counts.end()),
        offsets(side.offsets.begin(), side.offsets.end()) {
    if (side.bytes > std::numeric_limits<int>::max()) {
      throw std::length_error("a buffer of 2 GiB or more does not fit MPI's counts");
    }
    bytes = static_cast<int>(side.bytes);
  }

  std::vector<int> counts;
  std::vector<int> offsets;
  int bytes = 0;
  std::byte* data = nullptr;
};

class MpiCollective : public Subject {
 public:
  MpiCollective(const BenchOptions& options, const Workload& workload, int rank, int ranks,
                bool then_barrier)
      : operation_(options.operation),
        then_barrier_(then_barrier),
        block_(static_cast<int>(options.block_bytes)),
        rank_(rank),
        ranks_(ranks),
        send_(workload.send()),
        receive_(workload.receive()) {
    if (options.teams > 1) MPI_Comm_split(world_, workload.team(), rank, &team_);
    for (int side = 0; side < 4; ++side) neighbours_[side] = workload.neighbour(side);
    MPI_Alloc_mem(send_.bytes, MPI_INFO_NULL, &send_.data);
    if (operation_ == BenchOperation::put) {
      MPI_Win_allocate(receive_.bytes, 1, MPI_INFO_NULL, world_, &receive_.data, &window_);
    } else {
      MPI_Alloc_mem(receive_.bytes, MPI_INFO_NULL, &receive_.data);
    }
  }
  ~MpiCollective() override {
    window_ == MPI_WIN_NULL ? MPI_Free_mem(receive_.data) : MPI_Win_free(&window_);
    MPI_Free_mem(send_.data);
    if (team_ != world_) MPI_Comm_free(&team_);
  }

  int ranks() const override { return ranks_; }
  Buffers buffers() override {
    return {std::span(send_.data, send_.bytes), std::span(receive_.data, receive_.bytes)};
  }
  void exchange() override;
  void barrier() override { MPI_Barrier(world_); }
  void max_over_ranks(std::span<double> values) override {
    MPI_Allreduce(MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_MAX, world_);
  }
  void sum_over_ranks(std::span<std::uint64_t> values) override {
    MPI_Allreduce(MPI_IN_PLACE, values.data(), values.size(), MPI_UINT64_T, MPI_SUM, world_);
  }

 private:
  void put_to_all();
  void exchange_halo();

  BenchOperation operation_;
  bool then_barrier_;
  int block_;
  int rank_;
  int ranks_;
  std::array<int, 4> neighbours_{};
  MpiSide send_;
  MpiSide receive_;
  MPI_Comm world_ = MPI_COMM_WORLD;
  MPI_Comm team_ = MPI_COMM_WORLD;
  MPI_Win window_ = MPI_WIN_NULL;
};

void MpiCollective::exchange() {
  const MpiSide& from = send_;
  const MpiSide& into = receive_;
  switch (operation_) {
    using enum BenchOperation;
    case alltoall:
      MPI_Alltoall(from.data, block_, MPI_BYTE, into.data, block_, MPI_BYTE, team_);
      break;
    case alltoallv:
      MPI_Alltoallv(from.data, from.counts.data(), from.offsets.data(), MPI_BYTE, into.data,
                    into.counts.data(), into.offsets.data(), MPI_BYTE, team_);
      break;
    case allgather:
      MPI_Allgather(from.data, block_, MPI_BYTE, into.data, block_, MPI_BYTE, team_);
      break;
    case allgatherv:
      MPI_Allgatherv(from.data, from.bytes, MPI_BYTE, into.data, into.counts.data(),
                     into.offsets.data(), MPI_BYTE, team_);
      break;
    case scatter:
      MPI_Scatter(from.data, block_, MPI_BYTE, into.data, block_, MPI_BYTE, kRoot, team_);
      break;
    case scatterv:
      MPI_Scatterv(from.data, from.counts.data(), from.offsets.data(), MPI_BYTE, into.data,
                   into.bytes, MPI_BYTE, kRoot, team_);
      break;
    case gather:
      MPI_Gather(from.data, block_, MPI_BYTE, into.data, block_, MPI_BYTE, kRoot, team_);
      break;
    case gatherv:
      MPI_Gatherv(from.data, from.bytes, MPI_BYTE, into.data, into.counts.data(),
                  into.offsets.data(), MPI_BYTE, kRoot, team_);
      break;
    case broadcast:
      MPI_Bcast(into.data, block_, MPI_BYTE, kRoot, team_);
      break;
    case allreduce:
      MPI_Allreduce(MPI_IN_PLACE, into.data, block_ / sizeof(double), MPI_DOUBLE, MPI_SUM, team_);
      break;
    case barrier:
      MPI_Barrier(team_);
      return;
    case put:
      return put_to_all();  // Its closing fence is a barrier.
    case halo:
      exchange_halo();
      break;
  }
  if (then_barrier_) MPI_Barrier(team_);
}

void MpiCollective::exchange_halo() {
  std::array<MPI_Request, 8> requests{};
  for (int side = 0; side < 4; ++side) {
    MPI_Irecv(receive_.data + receive_.offsets[side], block_, MPI_BYTE, neighbours_[side], side,
              team_, &requests[side]);
  }
  for (int side = 0; side < 4; ++side) {
    MPI_Isend(receive_.data + send_.offsets[0], block_, MPI_BYTE, neighbours_[side], 3 - side,
              team_, &requests[4 + side]);
  }
  MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
}

void MpiCollective::put_to_all() {
  MPI_Win_fence(MPI_MODE_NOPRECEDE, window_);
  for (int i = 1; i <= ranks_; ++i) {
    const int target = (rank_ + i) % ranks_;
    MPI_Put(send_.data + send_.offsets[target], block_, MPI_BYTE, target, receive_.offsets[rank_],
            block_, MPI_BYTE, window_);
  }
  MPI_Win_fence(MPI_MODE_NOSTORE | MPI_MODE_NOSUCCEED, window_);
}

int run(const BenchOptions& options, bool then_barrier) {
  if (options.plan) throw std::invalid_argument("--plan is for landfall-bench only");
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const Workload workload(options, rank, ranks);
  MpiCollective collective(options, workload, rank, ranks, then_barrier);
  const Result result = run_steps(options, workload, collective);
  if (rank == 0) print(result, options.json);
  return result["wrong_blocks"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) {
  CLI::App app("Times MPI's counterpart of a landfall-bench operation, and checks every byte.");
  landfall::BenchOptions options;
  landfall::add_bench_options(app, options);
  bool then_barrier = false;
  app.add_flag("--then-barrier", then_barrier,
               "Time MPI_Barrier too, so that MPI also returns only when all blocks have landed");
  CLI11_PARSE(app, argc, argv);
  MPI_Init(&argc, &argv);
  try {
    const int status = landfall::bench::run(options, then_barrier);
    MPI_Finalize();
    return status;
  } catch (const std::exception& error) {
    fmt::print(stderr, "mpi-bench: {}\n", error.what());
    return MPI_Abort(MPI_COMM_WORLD, 1);
  }
}
