// A model for the tests of `landfall status`. Files in its folder steer it.
//
//   watched_rank BYTES WORK [LAST_WORK [gather]]
//
// Each round has WORK microseconds of arithmetic, or LAST_WORK on the last rank, an all-to-all or a
// gather of blocks of BYTES, a barrier among the even or the odd ranks, and a reduction.
//
//   hang    while it is there, the last rank sleeps before the barrier
//   save    each round ends with a checkpoint
//   stop    the job ends

#include <cstdio>
#include <ctime>
#include <filesystem>
#include <thread>

#include "landfall/landfall.hpp"

namespace {

long cpu_microseconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1'000'000 + now.tv_nsec / 1000;
}

void run(std::size_t bytes, long work, long last_work, bool gathers) {
  using std::filesystem::exists;
  landfall::Job job;
  const bool is_last = job.rank() == job.size() - 1;
  const landfall::Team half = job.world().split(job.rank() % 2, job.rank()).value();
  std::vector<char> send(gathers ? bytes : bytes * job.size());
  std::vector<char> receive(bytes * job.size());
  std::array<int, 2> orders = {};
  auto& [saves, stops] = orders;
  for (std::uint64_t round = 1;; ++round) {
    for (const long end = cpu_microseconds() + (is_last ? last_work : work);
         cpu_microseconds() < end;) {
    }
    gathers ? job.world().gather(send, receive, 0) : job.world().alltoall(send, receive);
    while (is_last && exists("hang")) std::this_thread::sleep_for(std::chrono::milliseconds(100));
    half.barrier();
    orders = {exists("save") ? 1 : 0, exists("stop") ? 1 : 0};
    job.world().allreduce(orders, landfall::Reduction::max);
    if (saves != 0) job.checkpoint(round, send);
    if (round == 1 && job.rank() == 0) std::fputs("stepping\n", stderr);
    if (stops != 0) return;
  }
}

}  // namespace

int main(int argc, char** argv) try {
  run(std::stoul(argv[1]), std::stol(argv[2]), std::stol(argv[argc > 3 ? 3 : 2]), argc > 4);
  return 0;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
