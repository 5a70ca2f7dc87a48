// Preloaded, it holds up every write of a timeline's steps while a file named "stall" exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's are reserved.
extern "C" [[gnu::visibility("default")]] ssize_t write(int fd, const void* bytes, size_t count) {
  const bool has_steps =
      std::string_view(static_cast<const char*>(bytes), count).starts_with(",\n{");
  while (has_steps && access("stall", F_OK) == 0) usleep(10'000);
  return syscall(SYS_write, fd, bytes, count);
}
