// Takes checkpoints 1 and 2 with hooks, and is killed. After the restart it prints what it got.
// The argument says what rank 1's last hook does in checkpoint 2.

#include <fmt/format.h>
#include <pthread.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "landfall/landfall.hpp"

namespace {

void say(const std::string& text) {
  std::puts(text.c_str());
  std::fflush(stdout);
}

void report_error(const std::function<void()>& call) try {
  call();
} catch (const landfall::Error& error) {
  say(fmt::format("{}: {}", to_string(error.code()), error.what()));
  if (error.ends_job()) std::_Exit(1);
}

void misbehave(landfall::Job& job, const std::string& how) {
  if (how == "throw") throw std::runtime_error("the disk is full");
  if (how == "throw_number") throw 5;
  if (how == "end_thread") ::pthread_exit(nullptr);
  if (how == "abort") job.abort("it has had enough");
  if (how == "sleep") std::this_thread::sleep_for(std::chrono::seconds(6));
  if (how == "nest") report_error([&] { job.checkpoint(9); });
}

}  // namespace

int main(int /*count*/, char** arguments) {
  landfall::Job job;
  int sum = 0;
  if (const auto step = job.restore(sum)) {
    say(fmt::format("restored {} with {}", *step, sum));
    return 0;
  }
  int step = 0;
  std::ofstream log(fmt::format("series{}", job.rank()));
  job.waive_output(".");  // Only a hook flushes it, and the test reads what a restart would cut.
  const landfall::HookId removed = job.before_checkpoint([&] { log << "removed "; });
  landfall::HookId once{};
  once = job.before_checkpoint([&] {
    job.remove_hook(once);
    log << "once ";
  });
  job.before_checkpoint([&] { sum += job.world().allreduce(1, landfall::Reduction::sum); });
  job.before_checkpoint([&] { log.flush(); });
  job.before_checkpoint([&] {
    if (step == 2 && job.rank() == 1) misbehave(job, arguments[1]);
  });
  job.remove_hook(removed);
  report_error([&] { job.remove_hook(removed); });
  report_error([&] { job.before_checkpoint(nullptr); });
  for (step = 1; step <= 2; ++step) {
    log << step << ' ';
    std::thread([&] {
      report_error([&] {
        job.checkpoint(step, sum);
        say(fmt::format("saved {}", step));
      });
    }).join();
  }
  report_error([&] { job.world().barrier(); });
  std::raise(SIGKILL);
}
