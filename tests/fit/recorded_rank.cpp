// A rank for the tests of the timeline.
//
//   recorded_rank JOB...
//
// Each JOB is actions with commas between: a number of barriers, or one of the words below.
#include <fmt/format.h>
#include <sys/resource.h>

#include <cstdio>
#include <ctime>
#include <filesystem>
#include <landfall/landfall.hpp>
#include <sstream>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::chrono::nanoseconds cpu_time() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

void act(landfall::Job& job, const std::string& action) {
  if (action == "say") {
    fmt::print("rank {} is here\n", job.rank());
    std::fflush(stdout);
  } else if (action == "await") {
    while (!std::filesystem::exists("go")) std::this_thread::sleep_for(10ms);
  } else if (action == "spin") {
    // Stands in for the library's own spinning, which depends on the machine's cores.
    int looks = 0;
    job.wait_until([&] {
      for (const auto end = cpu_time() + 10ms; cpu_time() < end;) continue;
      return ++looks == 10;
    });
  } else if (action == "limit") {
    const rlimit limit{10'000, 10'000};
    setrlimit(RLIMIT_FSIZE, &limit);
  } else {
    for (int left = std::stoi(action); left > 0; --left) job.world().barrier();
  }
}

}  // namespace

int main(int argc, char** argv) try {
  for (int index = 1; index < argc; ++index) {
    landfall::Job job;
    std::istringstream actions(argv[index]);
    for (std::string action; std::getline(actions, action, ',');) act(job, action);
  }
  return 0;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
