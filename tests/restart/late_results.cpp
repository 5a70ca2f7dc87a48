// Writes its results after leaving, and does not look whether that has worked. They go to the file
// that the argument names, or else to standard output.

#include <cstdio>
#include <fstream>
#include <landfall/landfall.hpp>

int main(int argc, char** argv) try {
  landfall::Job job;
  int sum = 7;
  if (!job.restore(sum)) job.checkpoint(1, sum);
  job.leave();
  if (argc > 1) {
    std::ofstream(argv[1], std::ios::app) << "sum " << sum << '\n';
  } else {
    std::printf("sum %d\n", sum);
  }
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 3;
}
