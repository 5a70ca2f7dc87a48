#include <fmt/format.h>

#include <csignal>

#include "base/descriptor_limit.hpp"
#include "base/engine_exit.hpp"
#include "base/fd.hpp"
#include "base/log.hpp"
#include "engine/engine.hpp"

int main(int argc, char** argv) {
  if (argc != 2 || std::string_view(argv[1]) != LANDFALL_VERSION) {
    fmt::print(stderr,
               "landfall-engine {} is started by the library of the same version, not by hand\n",
               LANDFALL_VERSION);
    return 2;
  }
  // The engine lives as long as its ranks, which may want to handle these and write a checkpoint.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2, SIGPIPE}) {
    std::signal(signal, SIG_IGN);
  }
  landfall::raise_descriptor_limit();

  try {
    // As the rank's child it would confuse a program that waits for its own.
    if (landfall::checked(fork(), "start the engine") != 0) _exit(0);
    return landfall::run_engine() ? 0 : landfall::kEngineSawFailure;
  } catch (const std::exception& error) {
    landfall::log_line("engine: {}", error.what());
    return 1;
  }
}
