// A whole Landfall program for the launcher's tests.
//
//   stepping_rank JOBS    makes that many jobs in a row, and checks an all-to-all in each
//   stepping_rank         steps until the job fails, then takes its time over a checkpoint
//   stepping_rank world   the last rank returns 5 from main while the others step in the world,
//   stepping_rank team    or in another team,
//   stepping_rank plan    or in a plan

#include <fmt/format.h>

#include <cstdio>
#include <thread>
#include <vector>

#include "landfall/landfall.hpp"

namespace {

using namespace std::chrono_literals;

void say(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

void exchange(landfall::Job& job) {
  constexpr int kBlock = 4096;
  auto send = job.allocate<int>(kBlock * job.size());
  auto receive = job.allocate<int>(kBlock * job.size());
  for (int index = 0; index < kBlock * job.size(); ++index) {
    send[index] = job.rank() * job.size() + index / kBlock;
  }
  job.world().alltoall(send, receive);
  for (int index = 0; index < kBlock * job.size(); ++index) {
    if (receive[index] != index / kBlock * job.size() + job.rank()) job.abort("a block is wrong");
  }
  job.check();
}

void step_until_failure() {
  landfall::Job job;
  try {
    job.world().barrier();
    say("stepping");
    for (;; std::this_thread::sleep_for(10ms)) job.world().barrier();
  } catch (const landfall::Error&) {
    std::this_thread::sleep_for(1s);
    say("checkpoint written");
  }
}

int return_early(std::string_view where) {
  landfall::Job job;
  const landfall::Team team = job.world().split(0, job.rank()).value();
  std::optional<landfall::Plan> plan;
  if (where == "plan") plan = team.plan({});
  if (job.rank() == job.size() - 1) return 5;
  if (plan) plan->start(), plan->wait();
  std::vector<int> send(std::size_t{20'000} * job.size());
  std::vector<int> receive(send.size());
  (where == "world" ? job.world() : team).alltoall(send, receive);
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc == 1) step_until_failure();
  if (const std::string_view where = argc > 1 ? argv[1] : "";
      where == "world" || where == "team" || where == "plan")
    return return_early(where);
  for (int left = argc > 1 ? std::stoi(argv[1]) : 0; left > 0; --left) {
    landfall::Job job;
    exchange(job);
    if (left == 1)
      say(fmt::format("done: {} of {} on {} nodes", job.rank(), job.size(), job.nodes()));
  }
  return 0;
} catch (const landfall::Error& error) {
  say(error.what());
  return 1;
}
