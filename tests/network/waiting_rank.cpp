// Ranks 1 and 2 each share a team with rank 0 only, so no call needs the link between them.
//
//   waiting_rank    they wait for rank 0 once there is a file called "cut". It meets them once
//                   there is one called "stop", or waits in another team if there is one called
//                   "deadlock". With one called "drop", all first destroy a plan of the world.

#include <array>
#include <cstdio>
#include <filesystem>
#include <optional>
#include <thread>
#include <vector>

#include "landfall/landfall.hpp"

int main() try {
  using namespace std::chrono_literals;
  using std::filesystem::exists;
  landfall::Job job;
  std::vector<landfall::Team> teams;
  for (const int other : {1, 2, 1}) {
    if (job.rank() == 0 || job.rank() == other)
      teams.push_back(job.world().subset(std::array{0, other}));
  }
  std::vector<int> send(job.size());
  std::vector<int> receive(job.size());
  std::optional<landfall::Plan> plan = job.world().plan_alltoall(send, receive);
  plan->start();
  plan->wait();
  std::this_thread::sleep_for(1s);  // For the last acknowledgments of that.
  std::puts("ready");
  std::fflush(stdout);
  while (!exists("cut")) std::this_thread::sleep_for(10ms);
  if (exists("drop")) plan.reset();
  while (job.rank() == 0 && !exists("stop")) {
    if (exists("deadlock")) teams.back().barrier();
    std::this_thread::sleep_for(10ms);
  }
  for (const landfall::Team& team : teams) team.barrier();
  plan.reset();
  job.leave();
  return 0;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
