#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

/// Preloaded, this does all that sendmmsg is allowed to do to its caller: it sends only a part,
/// fails for a moment, and refuses trains, as a route without checksum offload does.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved.
extern "C" [[gnu::visibility("default")]] int sendmmsg(int fd, mmsghdr* messages, unsigned count,
                                                       int flags) {
  static constexpr std::array kPassing = {EINTR, EAGAIN, ENOBUFS, ENOMEM};
  thread_local unsigned calls = 0;
  ++calls;
  unsigned singles = 0;
  while (singles < std::min(count, 3U) && messages[singles].msg_hdr.msg_controllen == 0) ++singles;
  if (calls % 17 != 0 && singles != 0) {
    return static_cast<int>(syscall(SYS_sendmmsg, fd, messages, singles, flags));
  }
  errno = singles == 0 ? EIO : kPassing[calls % kPassing.size()];
  return -1;
}
