// Rank R makes one call once there is a file goR, and says how it went.

#include <cstdio>
#include <filesystem>
#include <landfall/landfall.hpp>
#include <thread>

int main(int /*argc*/, char** argv) try {
  landfall::Job job;
  std::fputs("computing\n", stderr);
  while (!std::filesystem::exists("go" + std::to_string(job.rank())))
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  if (std::string_view(argv[1]) == "barrier") {
    job.world().barrier();
  } else {
    std::ignore = job.world().allreduce(1.0, landfall::Reduction::sum);
  }
  std::fputs("the call succeeded\n", stderr);
} catch (const std::exception& error) {
  std::fprintf(stderr, "the call failed: %s\n", error.what());
  return 1;
}
