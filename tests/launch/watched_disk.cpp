// Preloaded, it logs the calls that decide what a power cut leaves of a file to the file in
// DISK_LOG.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

void note(const std::string& line) {
  std::ofstream(std::getenv("DISK_LOG"), std::ios::app) << line + '\n';
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int fsync(int fd) {
  note("fsync " +
       std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)).filename().string());
  return static_cast<int>(syscall(SYS_fsync, fd));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's are reserved.
extern "C" [[gnu::visibility("default")]] int rename(const char* from, const char* to) noexcept {
  note("rename");
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
