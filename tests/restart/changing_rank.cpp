// A model that has all of the launcher's ranks in some attempts, and only rank 0 in others.
//
//   changing_rank ATTEMPTS   A letter for each: `a` for all, `o` for one. Each makes two
//                            checkpoints, and all but the last are then killed.
//   changing_rank            Rank 0 alone makes checkpoints until the file "end" exists. While the
//                            file "all_of_3" exists, three ranks make them together. With the
//                            file "pair", rank 1 has a job of its own too.

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "alone.hpp"

namespace {

int number_in(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr ? std::stoi(value) : 0;
}

void say(const landfall::Job& job, const char* what, std::uint64_t step) {
  if (job.rank() == 0)
    ::dprintf(1, "%s %d of %d\n", what, static_cast<int>(step), number_in("LANDFALL_SIZE"));
}

bool sees_end(const landfall::Job& job) {
  return job.world().allreduce(std::filesystem::exists("end") ? 1 : 0, landfall::Reduction::max) !=
         0;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::string attempts = argc > 1 ? argv[1] : "";
  const std::size_t attempt = number_in("LANDFALL_RESTARTS");
  const bool has_all = attempts.empty()
                           ? number_in("LANDFALL_SIZE") == 3 && std::filesystem::exists("all_of_3")
                           : attempts.at(attempt) == 'a';
  const int rank = number_in("LANDFALL_RANK");
  if (!has_all && rank > (std::filesystem::exists("pair") ? 1 : 0)) {
    while (!std::filesystem::exists("left")) ::usleep(10'000);
    return 0;
  }
  if (!has_all && rank == 1) {
    ::setenv("LANDFALL_JOB", "air", 1);
    ::setenv("LANDFALL_CHECKPOINT_DIR", "air", 1);  // Jobs that start together cannot share one.
  }
  landfall::Job job(has_all ? landfall::detect_bootstrap() : std::make_unique<Alone>());
  std::uint64_t step = 0;
  const auto state = landfall::named("step", step);
  job.restore(state);
  say(job, "restored", step);
  for (const std::uint64_t last = step + 2; attempts.empty() ? !sees_end(job) : step < last;
       ::usleep(20'000)) {
    ++step;
    job.checkpoint(step, state);
    say(job, "confirmed", step);
  }
  job.wait_for_disk();
  if (attempt + 1 < attempts.size()) std::raise(SIGKILL);
  job.leave();
  std::ofstream("left").put('\n');
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
