// A model that outlives the loss of a rank. It saves its state every few steps, exits when a call
// fails, and continues from the last whole checkpoint when it is started again.
//   landfall run --nodes 2 --ranks-per-node 2 -- example-checkpoint-restart FOLDER [CRASH_STEP]
// At CRASH_STEP the last rank is killed. On several machines, FOLDER must be shared.
#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <landfall/landfall.hpp>
#include <numeric>
#include <stdexcept>
#include <string>

namespace {

namespace fs = std::filesystem;
using State = landfall::Buffer<std::uint64_t>;

constexpr int kSteps = 50;
constexpr int kStepsPerCheckpoint = 10;

template <class Stream>
Stream open(const fs::path& path) {
  Stream stream(path, std::ios::binary);
  stream.exceptions(std::ios::failbit | std::ios::badbit);
  return stream;
}

fs::path state_file(const fs::path& folder, int step, int rank) {
  return folder / ("step-" + std::to_string(step) + ".rank-" + std::to_string(rank));
}

/// A checkpoint counts once the file "latest" names it, and the rename makes that all or nothing.
void save(const landfall::Job& job, const fs::path& folder, int step, const State& state) {
  open<std::ofstream>(state_file(folder, step, job.rank()))
      .write(reinterpret_cast<const char*>(state.data()), state.size() * sizeof state[0])
      .flush();
  job.world().barrier();  // Succeeds only if every rank came this far.
  if (job.rank() != 0) return;
  open<std::ofstream>(folder / "next") << step << ' ' << job.size() << std::endl;
  fs::rename(folder / "next", folder / "latest");
}

/// Returns the number of steps that the state has behind it.
int restore(const landfall::Job& job, const fs::path& folder, State& state) {
  if (!fs::exists(folder / "latest")) {
    std::iota(state.begin(), state.end(), job.rank() * state.size());
    return 0;
  }
  int step = 0;
  int ranks = 0;
  open<std::ifstream>(folder / "latest") >> step >> ranks;
  if (ranks != job.size()) {
    throw std::runtime_error("they were written by " + std::to_string(ranks) +
                             " ranks, but this job has " + std::to_string(job.size()));
  }
  open<std::ifstream>(state_file(folder, step, job.rank()))
      .read(reinterpret_cast<char*>(state.data()), state.size() * sizeof state[0]);
  return step;
}

void run(const fs::path& folder, int crash_step) {
  fs::create_directories(folder);
  landfall::Job job;
  State state = job.allocate<std::uint64_t>(256 * job.size());
  State arrivals = job.allocate<std::uint64_t>(state.size());

  const int done = restore(job, folder, state);
  if (job.rank() == 0) std::printf("starting after step %d\n", done);
  for (int step = done + 1; step <= kSteps; ++step) {
    if (step == crash_step && job.rank() == job.size() - 1) std::raise(SIGKILL);
    job.world().alltoall(state, arrivals);
    for (std::size_t i = 0; i < state.size(); ++i) state[i] = state[i] * 31 + (arrivals[i] >> 1);
    if (step % kStepsPerCheckpoint == 0) save(job, folder, step, state);
  }

  const auto sum =
      job.world().allreduce(std::reduce(state.begin(), state.end()), landfall::Reduction::sum);
  if (job.rank() == 0) std::printf("result %016" PRIx64 "\n", sum);
}

}  // namespace

int main(int argc, char** argv) try {
  run(argc > 1 ? argv[1] : "checkpoints", argc > 2 ? std::stoi(argv[2]) : 0);
} catch (const landfall::Error& error) {
  // The failed step's receive area is undefined, so there is nothing to save.
  std::fprintf(stderr, "%s (rank %d): %s\n", to_string(error.code()), error.rank(), error.what());
  return 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "cannot use the checkpoints: %s\n", error.what());
  return 1;
}
