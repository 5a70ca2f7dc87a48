// Rank 0 forms a job alone, as a model does beside its output server. Without an argument, it is
// killed once.

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "alone.hpp"
#include "landfall/landfall.hpp"

namespace {

bool is_zero(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr && value == std::string("0");
}

}  // namespace

int main(int argc, char** /*argv*/) try {
  if (!is_zero("LANDFALL_RANK")) return 0;
  landfall::Job job(std::make_unique<Alone>());
  int state = 0;
  job.restore(state);
  std::printf("restored %d\n", state);
  state = 7;
  job.checkpoint(1, state);
  if (argc == 1 && is_zero("LANDFALL_RESTARTS")) std::raise(SIGKILL);
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
