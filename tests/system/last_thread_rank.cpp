// Rank 1's threads all end by pthread_exit. Its job is left by an exit handler, or never.

#include <pthread.h>

#include <cstdio>
#include <landfall/landfall.hpp>
#include <optional>
#include <thread>

int main(int argc, char** /*argv*/) {
  static std::optional<landfall::Job> left_at_exit;
  landfall::Job& job = argc > 1 ? left_at_exit.emplace() : *new landfall::Job;
  std::thread([&job] {
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    job.world().barrier();
    if (job.rank() == 1) return;
    try {
      job.leave();
      std::puts("all have left");
    } catch (const landfall::Error& error) {
      std::printf("%s of rank %d\n", to_string(error.code()), error.rank());
    }
  }).detach();
  pthread_exit(nullptr);
}
