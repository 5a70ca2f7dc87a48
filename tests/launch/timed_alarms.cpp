// Preloaded, it appends to the file `alarms` how many microseconds each alarm has waited in its
// sender.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/clock.hpp"
#include "transport/udp/wire.hpp"

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's are reserved.
extern "C" [[gnu::visibility("default")]] int sendmmsg(int fd, mmsghdr* messages, unsigned count,
                                                       int flags) {
  for (const mmsghdr& message : std::span(messages, count)) {
    landfall::Header header;
    std::memcpy(&header, message.msg_hdr.msg_iov[0].iov_base, sizeof header);
    if (header.kind == landfall::Kind::alarm)
      std::ofstream("alarms", std::ios::app)
          << landfall::stamp_of(landfall::clock_now()) - header.stamp << '\n';
  }
  return static_cast<int>(syscall(SYS_sendmmsg, fd, messages, count, flags));
}
