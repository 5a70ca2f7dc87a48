// Saves doubles, and prints what becomes of restoring them into other types.
#include <fmt/format.h>

#include <landfall/landfall.hpp>
#include <vector>

int main() try {
  landfall::Job job;
  job.checkpoint(1, std::vector<double>(6, 7.0));
  const auto try_as = [&](const char* name, auto array) {
    try {
      if (job.restore(array) == 1) fmt::print("{} is restored\n", name);
    } catch (const landfall::Error& error) {
      fmt::print("{}\n", error.what());
      if (error.code() == landfall::Code::mismatch) fmt::print("{} is refused\n", name);
    }
  };
  try_as("single", std::vector<float>(12));
  try_as("counts", std::vector<std::uint64_t>(6));
  try_as("pairs", std::vector<std::complex<double>>(3));
  try_as("triples", std::vector<std::array<double, 3>>(2));
  try_as("bytes", std::vector<char>(48));
} catch (const std::exception& error) {
  landfall::print_failure("typed_rank", error.what());
  return 1;
}
