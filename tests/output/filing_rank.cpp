// Appends to, renames and removes files, as drawn from the seed that is its first argument.
// The others are RANK:CALL, one for each attempt: that rank is killed before that one of its calls
// that change a file. With POWER_CUT, the working folder's file system then loses what is not
// synced.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/hash.hpp"
#include "landfall/landfall.hpp"

namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSteps = 18, kInterval = 4;

thread_local int calls_to_live = 0;

int call(long number, auto... arguments) {
  if (calls_to_live > 0 && --calls_to_live == 0) {
    constexpr unsigned kShutDown = 0x8004587D, kWithoutFlush = 2;
    if (std::getenv("POWER_CUT") != nullptr)  // NOLINT(concurrency-mt-unsafe)
      ::ioctl(::open(".", O_RDONLY), kShutDown, &kWithoutFlush);
    std::raise(SIGKILL);
  }
  return static_cast<int>(::syscall(number, arguments...));
}

class Filer {
 public:
  explicit Filer(landfall::Job& job) : job_(job), own_(fmt::format("r{}.", job.rank())) {}

  void open_series() {
    series_.open(own_ + "series", std::ios::app);
    job_.register_output(series_);
  }

  void take(std::uint64_t step, std::uint64_t drawn) {
    series_ << step << '\n' << std::flush;
    const std::string name = own_ + std::to_string(drawn / 8 % 3), folder = own_ + "now";
    switch (drawn % 8) {
      case 0:
        return append(free_name("free"), step);
      case 1:
        series_.close();
        job_.rename_output(own_ + "series", drawn / 8 % 2 == 0 ? name : free_name("old"));
        return open_series();
      case 2:
        return job_.remove_output(name);
      case 3:
        if (has_bytes(name)) job_.rename_output(name, own_ + std::to_string((drawn / 8 + 1) % 3));
        return;
      case 4:
        fs::create_directory(folder);
        append(folder + "/part", step);
        if (drawn / 8 % 3 == 0) job_.rename_output(folder, own_ + "done" + std::to_string(step));
        if (drawn / 8 % 3 == 1) job_.remove_output(folder);
        return;
      default:
        return append(name, step);
    }
  }

 private:
  // A kill between an open and its registering leaves an empty file.
  static bool has_bytes(const std::string& name) {
    return fs::exists(name) && fs::file_size(name) > 0;
  }

  std::string free_name(const std::string& stem) const {
    int number = 0;
    while (has_bytes(own_ + stem + std::to_string(number))) ++number;
    return own_ + stem + std::to_string(number);
  }

  /// The record shows what the file had before it was registered.
  void append(const std::string& name, std::uint64_t step) {
    const std::uintmax_t before = has_bytes(name) ? fs::file_size(name) : 0;
    std::ofstream out(name, std::ios::app);
    job_.register_output(out);
    out << step << " after " << before << '\n';
  }

  landfall::Job& job_;
  std::string own_;
  std::ofstream series_;
};

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {
int fsync(int file) { return call(SYS_fsync, file); }
int fdatasync(int file) { return call(SYS_fdatasync, file); }
int ftruncate(int file, off_t length) noexcept { return call(SYS_ftruncate, file, length); }
int truncate(const char* path, off_t length) noexcept { return call(SYS_truncate, path, length); }
int rename(const char* from, const char* to) noexcept {
  return call(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
int unlinkat(int folder, const char* path, int flags) noexcept {
  return call(SYS_unlinkat, folder, path, flags);
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

int main(int count, char** words) try {
  landfall::Job job;
  const std::uint64_t seed = std::stoull(words[1]);
  const char* const restarts = std::getenv("LANDFALL_RESTARTS");  // NOLINT(concurrency-mt-unsafe)
  if (const int at = 2 + (restarts != nullptr ? std::stoi(restarts) : 0);
      at < count && std::stoi(words[at]) == job.rank())
    calls_to_live = std::stoi(words[at] + 2);
  Filer filer(job);
  if (seed % 2 == 0) filer.open_series();
  std::uint64_t step = job.restore().value_or(0);
  if (seed % 2 != 0) filer.open_series();
  while (step < kSteps) {
    ++step;
    filer.take(step, landfall::hash_of(seed, job.rank(), step));
    if (step % kInterval != 0) continue;
    job.checkpoint(step);
    if (step % (2 * kInterval) == 0) job.wait_for_disk();
  }
  calls_to_live = 0;
  job.leave();
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
