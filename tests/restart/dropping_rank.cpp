// Loses output between two checkpoints, in the way that its argument names, and then has room
// again.

#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <iostream>

#include "landfall/landfall.hpp"

namespace {

void lose_a_line(std::size_t length) {
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit none{0, limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &none);
  std::cout << std::string(length, 'x') << '\n' << std::flush;
  ::setrlimit(RLIMIT_FSIZE, &limit);
}

void lose_progress() {
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) throw std::runtime_error("no pipe");
  ::close(ends[0]);
  ::dup2(ends[1], STDERR_FILENO);
  std::signal(SIGPIPE, SIG_IGN);
  std::fputs("progress\n", stderr);
}

}  // namespace

int main(int /*count*/, char** words) try {
  const std::string how = words[1];
  std::ios::sync_with_stdio(false);
  auto* const buffer = std::cout.rdbuf();
  landfall::Job job;
  if (dynamic_cast<std::filebuf*>(std::cout.rdbuf()) != buffer) return 2;
  int state = 0;
  if (job.restore(state)) return 0;
  std::cout << "kept " << 1 << '\n';
  job.checkpoint(1, state);
  static std::array<char, 4> label;
  if (how == "short" || how == "cleared") lose_a_line(1);
  if (how == "long") lose_a_line(1 << 16);  // It leaves nothing in the buffer.
  if (how == "cleared") std::cout.clear();
  if (how == "muted") std::cout.setstate(std::ios::badbit);
  if (how == "progress") lose_progress();
  if (how == "memory") std::fputs("cut short", ::fmemopen(label.data(), label.size(), "w"));
  job.checkpoint(2, state);
  return how == "memory" && label[0] != 'c' ? 1 : 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
