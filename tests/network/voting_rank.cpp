// Three ranks whose votes meet a dead or slow link. Each waits for a file called "go" once it is
// ready.
//
//   voting_rank dropped    rank 1 has started a plan, and rank 0 then drops it. All meet again
//                          once there is a file called "stop".
//   voting_rank leaver     ranks 0 and 1 reduce in 500 teams. Rank 1 votes last, and so can leave
//                          while its votes are on their way.

#include <array>
#include <cstdio>
#include <filesystem>
#include <string_view>
#include <thread>
#include <vector>

#include "landfall/landfall.hpp"

namespace {

using namespace std::chrono_literals;

void await(const char* file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(10ms);
}

void say(const char* word) {
  std::puts(word);
  std::fflush(stdout);
}

void drop_started_plan(landfall::Job& job) {
  if (job.rank() != 2) {
    landfall::Plan plan = job.world().subset(std::array{0, 1}).plan({});
    if (job.rank() == 1) plan.start();
    std::this_thread::sleep_for(1s);  // For the last acknowledgments.
    say("ready");
    await("go");
    try {
      if (job.rank() == 1) plan.wait();
    } catch (const landfall::Error& error) {
      if (error.code() != landfall::Code::mismatch) throw;
      say("mismatch");
    }
  }
  await("stop");
  job.world().barrier();
}

void vote_last_and_leave(landfall::Job& job) {
  std::vector<landfall::Team> teams;
  for (int tag = 0; tag < 500 && job.rank() < 2; ++tag)
    teams.push_back(job.world().subset(std::array{0, 1}, tag));
  job.world().barrier();
  say("ready");
  await("go");
  if (job.rank() == 1) std::this_thread::sleep_for(3s);
  std::vector<std::jthread> threads;
  threads.reserve(teams.size());
  for (const landfall::Team& team : teams) {
    threads.emplace_back([&team] {
      try {
        team.allreduce(std::vector<long>(128), landfall::Reduction::sum);
      } catch (const landfall::Error&) {  // NOLINT(bugprone-empty-catch): leave() throws it again
      }
    });
  }
}

}  // namespace

int main(int /*count*/, char** arguments) try {
  landfall::Job job;
  std::string_view(arguments[1]) == "dropped" ? drop_started_plan(job) : vote_last_and_leave(job);
  job.leave();
  return 0;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
