// The main thread ends before another joins, and rank 1's last thread ends without `exit`.
// Its job is left by an exit handler, or never. With two arguments rank 1 aborts the job.

#include <pthread.h>

#include <cstdio>
#include <cstdlib>
#include <landfall/landfall.hpp>
#include <optional>
#include <thread>

int main(int argc, char** /*argv*/) {
  std::thread([argc, main = pthread_self()] {
    pthread_join(main, nullptr);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (argc > 2) std::atexit([] { std::puts("the last exit handler ran"); });
    static std::optional<landfall::Job> left_at_exit;
    landfall::Job& job = argc > 1 ? left_at_exit.emplace() : *new landfall::Job;
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    job.checkpoint(1, argc);
    if (job.rank() == 1 && argc > 2) {
      job.abort("enough");
      std::_Exit(0);
    }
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
