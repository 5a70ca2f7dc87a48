// A rank that uses the bootstrap alone, so that tests can steer start-up exactly.
//
//   gather_rank STEP...
//
// Each step is ACTION[=VALUE][@RANK]; with @RANK only that rank takes it.

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <thread>

#include "landfall/bootstrap.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// Lengths from 0 to 1,199, and every byte value.
std::string contribution(int rank, int round) {
  std::string bytes((rank * 37 + round * 120) % 1200, '\0');
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = static_cast<char>(rank + round * 3 + index * 7);
  }
  return bytes;
}

void gather(int rounds) {
  for (int round = 0; round < rounds; ++round) {
    const auto bootstrap = detect_bootstrap();
    const auto all = bootstrap->allgather(contribution(bootstrap->rank(), round));
    if (std::ssize(all) != bootstrap->size()) throw std::runtime_error("wrong number of ranks");
    for (int rank = 0; rank < bootstrap->size(); ++rank) {
      if (all[rank] != contribution(rank, round)) throw std::runtime_error("wrong bytes");
    }
  }
}

void say(const Bootstrap& bootstrap, std::string_view text) {
  fmt::print("rank {} of {}: {}\n", bootstrap.rank(), bootstrap.size(), text);
  std::fflush(stdout);
}

sigset_t catchable_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGUSR1}) ::sigaddset(&signals, number);
  return signals;
}

void take_step(Bootstrap& bootstrap, std::string_view action, const std::string& value) {
  const sigset_t signals = catchable_signals();
  if (action == "gather") {
    gather(std::stoi(value));
  } else if (action == "try_gather") {
    try {
      gather(1);
    } catch (const Error& error) {
      say(bootstrap, error.what());
    }
  } else if (action == "say") {
    say(bootstrap, value);
  } else if (action == "write") {
    std::fputs("written", std::fopen(fmt::format("{}.{}", value, bootstrap.rank()).c_str(), "w"));
  } else if (action == "sleep") {
    std::this_thread::sleep_for(parse_duration(value));
  } else if (action == "await_file") {
    while (!std::filesystem::exists(value)) ::usleep(10'000);
  } else if (action == "exit") {
    std::exit(std::stoi(value));
  } else if (action == "raise") {
    std::raise(std::stoi(value));
  } else if (action == "blame") {
    bootstrap.report(
        Error(Code::rank_silent, "rank " + value + " was silent", 1, std::stoi(value)));
  } else if (action == "joined") {
    bootstrap.joined();
  } else if (action == "left") {
    bootstrap.left();
  } else if (action == "block") {
    ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  } else if (action == "await_signal") {
    say(bootstrap, fmt::format("signal {}", ::sigwaitinfo(&signals, nullptr)));
  } else {
    throw std::runtime_error(fmt::format("unknown action '{}'", action));
  }
}

}  // namespace
}  // namespace landfall

int main(int argc, char** argv) try {
  const auto bootstrap = landfall::detect_bootstrap();
  for (int index = 1; index < argc; ++index) {
    const auto step = landfall::split(argv[index], '@');
    if (step.size() > 1 && step[1] != std::to_string(bootstrap->rank())) continue;
    const auto words = landfall::split(step.front(), '=');
    landfall::take_step(*bootstrap, words.front(), std::string(words.back()));
  }
  return 0;
} catch (const std::exception& error) {
  std::fputs(fmt::format("gather_rank: {}\n", error.what()).c_str(), stderr);
  return 1;
}
