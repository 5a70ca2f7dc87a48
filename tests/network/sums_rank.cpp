// Ranks 0 and 1 reduce 1 KiB in each of many teams until the job fails. They then print how many
// steps of each team have succeeded. The other ranks only wait for that failure.

#include <array>
#include <cstdio>
#include <thread>
#include <vector>

#include "landfall/landfall.hpp"

int main() try {
  constexpr int kTeams = 60;
  landfall::Job job;
  job.world().barrier();
  if (job.rank() > 1) job.world().barrier();

  std::vector<landfall::Team> teams;
  teams.reserve(kTeams);
  for (int index = 0; index < kTeams; ++index)
    teams.push_back(job.world().subset(std::array{0, 1}));
  std::array<int, kTeams> successes{};
  std::vector<std::jthread> threads;
  threads.reserve(kTeams);
  for (int index = 0; index < kTeams; ++index) {
    threads.emplace_back([&, index] {
      try {
        for (std::vector<long> values(128);; ++successes[index]) {
          // The rank that enters last decides first, so each has decisions that the other lacks.
          if (index % 2 == job.rank())
            std::this_thread::sleep_for(std::chrono::milliseconds(5 + index));
          teams[index].allreduce(values, landfall::Reduction::sum);
        }
      } catch (const landfall::Error& error) {
        if (index == 0) std::puts(error.what());
      }
    });
  }
  std::puts("ready");
  std::fflush(stdout);
  threads.clear();
  std::printf("successes:");
  for (const int count : successes) std::printf(" %d", count);
  std::puts("");
  return 1;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
