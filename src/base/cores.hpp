#pragma once

#include <sched.h>

#include <vector>

namespace landfall {

/// Binds the calling thread to its share of the cores that it may use, if it is number `index` of
/// `count` that fill them evenly. Left alone, the scheduler stacks threads that wake each other.
/// Fewer stay free to move, since other jobs may be using the same cores.
inline void bind_to_share(int index, int count) {
  cpu_set_t allowed{};
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  std::vector<int> cores;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cores.push_back(cpu);
  }
  const auto total = static_cast<int>(cores.size());
  if (count <= total ? 2 * count <= total : count % total != 0) return;

  cpu_set_t share{};
  int at = index * total / count;
  do {
    CPU_SET(cores[at], &share);
  } while (++at < (index + 1) * total / count);
  sched_setaffinity(0, sizeof share, &share);
}

}  // namespace landfall
