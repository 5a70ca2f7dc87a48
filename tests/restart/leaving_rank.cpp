// Kills the processes in the file "engines" once both ranks have voted to leave, and so just before
// the engines would have ended. With an argument, rank 1 dies once instead, and only the
// destructor leaves. With a second, that follows a restart and progress.

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string>

#include "landfall/landfall.hpp"

namespace {

void await_file(const std::string& name) {
  while (!std::filesystem::exists(name)) ::usleep(100);
}

void die_once_beside_a_leaver(int rank) {
  if (rank == 0) return std::ofstream("joined").close();
  await_file("joined");
  if (std::filesystem::create_directory("has died")) std::raise(SIGKILL);
}

class Killer final : public landfall::Bootstrap {
 public:
  int rank() const override { return actual_->rank(); }
  int size() const override { return actual_->size(); }
  landfall::PlainVector<std::string> allgather(std::string_view mine) override {
    return actual_->allgather(mine);
  }
  void joined() noexcept override { actual_->joined(); }
  void report(const landfall::Error& error) noexcept override { actual_->report(error); }

  void left() noexcept override {
    actual_->left();
    std::ofstream("left" + std::to_string(rank())).close();
    if (rank() != 0) return;
    await_file("left1");
    std::ifstream engines("engines");
    for (pid_t engine = 0; engines >> engine;) ::kill(engine, SIGKILL);
    std::ofstream("engines").close();
  }

 private:
  std::unique_ptr<Bootstrap> actual_ = landfall::detect_bootstrap();
};

}  // namespace

int main(int argc, char** /*argv*/) try {
  {
    landfall::Job job(std::make_unique<Killer>());
    std::fputs("ready\n", stderr);
    await_file("engines");
    if (argc > 2) {
      const auto step = job.restore(argc).value_or(0);
      job.checkpoint(step + 1, argc);
      if (step == 0) std::raise(SIGKILL);
    }
    if (argc == 1) job.leave();
    if (argc > 1) die_once_beside_a_leaver(job.rank());
  }
  std::puts("results");
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
