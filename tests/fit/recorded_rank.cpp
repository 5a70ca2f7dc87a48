// A rank for the tests of the timeline.
//
//   recorded_rank JOB...
//   recorded_rank --together JOB JOB
//
// Each JOB is actions with commas between: a number of barriers, or one of the words below.
// In place of one, --idle waits outside any job, and --reopen replaces all descriptors.
// Then --write writes a line to each.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <barrier>
#include <cstdio>
#include <ctime>
#include <filesystem>
#include <future>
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

void await_go() {
  while (!std::filesystem::exists("go")) std::this_thread::sleep_for(10ms);
}

void idle() {
  std::puts("in no job");
  std::fflush(stdout);
  await_go();
}

constexpr int kReopened = 40;

void reopen() {
  closefrom(STDERR_FILENO + 1);
  for (int count = 0; count < kReopened; ++count)
    open("output", O_WRONLY | O_CREAT | O_APPEND, 0600);
}

void write_lines() {
  for (int count = 1; count <= kReopened; ++count) dprintf(STDERR_FILENO + count, "line\n");
}

void act(landfall::Job& job, const std::string& action) {
  if (action == "say") {
    fmt::print("rank {} is here\n", job.rank());
    std::fflush(stdout);
  } else if (action == "await") {
    await_go();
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

void run(landfall::Job job, const std::string& list) {
  std::istringstream actions(list);
  for (std::string action; std::getline(actions, action, ',');) act(job, action);
}

/// A job of one rank, which forms in step with another.
class InStep final : public landfall::Bootstrap {
 public:
  explicit InStep(std::barrier<>& both) : both_(both) {}

  int rank() const override { return 0; }
  int size() const override { return 1; }
  std::vector<std::string> allgather(std::string_view mine) override {
    both_.arrive_and_wait();
    return {std::string(mine)};
  }

 private:
  std::barrier<>& both_;
};

void run_together(const char* first, const char* second) {
  std::barrier both(2);
  const auto run_one = [&](const char* list) {
    run(landfall::Job(std::make_unique<InStep>(both)), list);
  };
  auto other = std::async(std::launch::async, run_one, second);
  run_one(first);
  other.get();
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc == 4 && std::string_view(argv[1]) == "--together") {
    run_together(argv[2], argv[3]);
  } else {
    for (const std::string_view job : std::span(argv + 1, argc - 1)) {
      if (job == "--reopen") {
        reopen();
      } else if (job == "--write") {
        write_lines();
      } else {
        job == "--idle" ? idle() : run(landfall::Job(), std::string(job));
      }
    }
  }
  return 0;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
