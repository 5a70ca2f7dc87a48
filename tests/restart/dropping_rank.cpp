// Drops output that is no result between two checkpoints, in the way that its argument names.

#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <iostream>

#include "landfall/landfall.hpp"

namespace {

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
  landfall::Job job;
  int state = 0;
  if (job.restore(state)) return 0;
  std::cout << "kept " << 1 << '\n';
  job.checkpoint(1, state);
  static std::array<char, 4> label;
  if (how == "muted") std::cout.setstate(std::ios::badbit);
  if (how == "progress") lose_progress();
  if (how == "memory") std::fputs("cut short", ::fmemopen(label.data(), label.size(), "w"));
  job.checkpoint(2, state);
  return how == "memory" && label[0] != 'c' ? 1 : 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
