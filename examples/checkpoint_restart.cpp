// A model that outlives the loss of a rank or a machine. It saves its state every few steps, exits
// when a call fails, and continues from the last whole checkpoint when it is started again.
//   landfall run --nodes 2 --ranks-per-node 2 -- example-checkpoint-restart FOLDER [CRASH_STEP]
// At CRASH_STEP the last rank is killed. On several machines, FOLDER must be shared.
#include <fcntl.h>
#include <unistd.h>

#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <landfall/landfall.hpp>
#include <numeric>
#include <stdexcept>
#include <string>
#include <string_view>

namespace {

namespace fs = std::filesystem;
using State = landfall::Buffer<std::uint64_t>;

constexpr int kSteps = 50;
constexpr int kStepsPerCheckpoint = 10;

void require(bool done, const char* action, const fs::path& path) {
  if (!done) throw std::runtime_error(std::string("cannot ") + action + " " + path.string());
}

/// Until a file is on the disk, a power cut may empty it. For a folder, that goes for its names.
void force_to_disk(const fs::path& path) {
  const int file = open(path.c_str(), O_RDONLY);
  const bool done = file >= 0 && fsync(file) == 0;
  if (file >= 0) close(file);
  require(done, "write", path);
}

void write_file(const fs::path& path, std::string_view bytes) {
  std::ofstream stream(path, std::ios::binary);
  stream << bytes;
  stream.close();
  require(stream.good(), "write", path);
  force_to_disk(path);
  force_to_disk(path.parent_path());
}

fs::path state_file(const fs::path& folder, int step, int rank) {
  return folder / ("step-" + std::to_string(step) + ".rank-" + std::to_string(rank));
}

/// A checkpoint counts once the file "latest" names it, and the rename makes that all or nothing.
void save(const landfall::Job& job, const fs::path& folder, int step, const State& state) {
  write_file(state_file(folder, step, job.rank()),
             {reinterpret_cast<const char*>(state.data()), state.size() * sizeof state[0]});
  job.world().barrier();  // Succeeds only if every rank came this far.
  if (job.rank() != 0) return;
  write_file(folder / "next", std::to_string(step) + ' ' + std::to_string(job.size()) + '\n');
  fs::rename(folder / "next", folder / "latest");
  force_to_disk(folder);
}

/// Returns the number of steps that the state has behind it.
int restore(const landfall::Job& job, const fs::path& folder, State& state) {
  if (!fs::exists(folder / "latest")) {
    std::iota(state.begin(), state.end(), job.rank() * state.size());
    return 0;
  }
  int step = 0;
  int ranks = 0;
  require(!(std::ifstream(folder / "latest") >> step >> ranks).fail(), "read", folder / "latest");
  if (ranks != job.size()) {
    throw std::runtime_error("they were written by " + std::to_string(ranks) +
                             " ranks, but this job has " + std::to_string(job.size()));
  }
  const fs::path path = state_file(folder, step, job.rank());
  std::ifstream stream(path, std::ios::binary);
  stream.read(reinterpret_cast<char*>(state.data()), state.size() * sizeof state[0]);
  require(stream.good(), "read", path);
  return step;
}

void run(const fs::path& folder, int crash_step) {
  if (fs::create_directories(folder)) force_to_disk(folder / "..");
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
