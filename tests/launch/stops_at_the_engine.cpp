// Preloaded, it stops a rank as that calls its engine: STOP_AT_THE_ENGINE is `before` or `after`.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's are reserved.
extern "C" [[gnu::visibility("default")]] int connect(int fd, const sockaddr* address,
                                                      socklen_t size) {
  const char* when = std::getenv("STOP_AT_THE_ENGINE");
  const bool is_engine =
      when != nullptr && address->sa_family == AF_UNIX && size == sizeof(sockaddr_un) &&
      std::string_view(reinterpret_cast<const sockaddr_un*>(address)->sun_path + 1)
          .starts_with("landfall-");
  if (is_engine && std::string_view(when) == "before") std::raise(SIGSTOP);
  const auto result = static_cast<int>(syscall(SYS_connect, fd, address, size));
  if (is_engine && std::string_view(when) == "after") std::raise(SIGSTOP);
  return result;
}
