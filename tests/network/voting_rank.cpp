// Three ranks whose votes meet a dead or slow link. Each waits for a file called "go" once it is
// ready.
//
//   voting_rank dropped    rank 1 has started a plan, and rank 0 then drops it. All meet again
//                          once there is a file called "stop".
//   voting_rank passed     the same, but rank 1 has dropped the plan and passes on the vote of rank
//                          0, which has started it. Rank 2 then starts it too.
//   voting_rank pair       ranks 0 and 1 reduce at once, and say when that has failed.
//   voting_rank leaver     ranks 0 and 1 reduce in 500 teams. Rank 1 votes last, and so can leave
//                          while its votes are on their way.
//   voting_rank halo       rank 0 has the block of rank 1 when it is ready, and then runs its own
//                          half of that step. All meet again once there is a file called "stop".

#include <array>
#include <atomic>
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

void await_mismatch(landfall::Plan& plan) try {
  plan.wait();
} catch (const landfall::Error& error) {
  if (error.code() != landfall::Code::mismatch) throw;
  say("mismatch");
}

void drop_started_plan(landfall::Job& job) {
  if (job.rank() != 2) {
    landfall::Plan plan = job.world().subset(std::array{0, 1}).plan({});
    if (job.rank() == 1) plan.start();
    std::this_thread::sleep_for(1s);  // For the last acknowledgments.
    say("ready");
    await("go");
    if (job.rank() == 1) await_mismatch(plan);
  }
  await("stop");
  job.world().barrier();
}

void drop_plan_between_starters(landfall::Job& job) {
  {
    landfall::Plan plan = job.world().plan({});
    job.world().barrier();
    if (job.rank() == 2) {
      std::this_thread::sleep_for(1500ms);  // For the others' votes.
      say("ready");
      await("go");
    }
    if (job.rank() != 1) {
      plan.start();
      await_mismatch(plan);
    }
  }
  await("stop");
  job.world().barrier();
}

void reduce_in_pair(landfall::Job& job) {
  job.world().barrier();
  say("ready");
  if (job.rank() == 2) return await("stop");
  try {
    const landfall::Team pair = job.world().subset(std::array{0, 1});
    for (std::vector<long> values(128);;) {
      if (job.rank() == 0) std::this_thread::sleep_for(5ms);
      pair.allreduce(values, landfall::Reduction::sum);
    }
  } catch (const landfall::Error&) {
    const std::chrono::duration<double> now = std::chrono::steady_clock::now().time_since_epoch();
    std::printf("failed at %.3f\n", now.count());
    std::fflush(stdout);
    throw;
  }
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

void run_halo_last(landfall::Job& job) {
  const landfall::Decomposition grid(
      job.world(), {2}, job.rank() < 2 ? landfall::GridBox{job.rank(), 1} : landfall::GridBox{});
  std::array<long, 3> cells{0, 1, 0};
  landfall::HaloPlan halo(grid, {landfall::grid_array(cells, {.margins = 1})}, {.widths = 1});
  if (job.rank() == 0) {
    halo.release();
    while (std::atomic_ref(cells[2]).load() == 0) std::this_thread::sleep_for(10ms);
    std::this_thread::sleep_for(1s);  // For the last acknowledgments.
  }
  say("ready");
  if (job.rank() == 0) await("go");
  halo.run();
  say("returned");
  for (; !std::filesystem::exists("stop"); job.check()) std::this_thread::sleep_for(10ms);
  job.world().barrier();
}

}  // namespace

int main(int /*count*/, char** arguments) try {
  landfall::Job job;
  const std::string_view mode = arguments[1];
  if (mode == "dropped") drop_started_plan(job);
  if (mode == "passed") drop_plan_between_starters(job);
  if (mode == "pair") reduce_in_pair(job);
  if (mode == "halo") run_halo_last(job);
  if (mode == "leaver") vote_last_and_leave(job);
  job.leave();
  return 0;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
