#include "shm/handover.hpp"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/clock.hpp"
#include "base/valgrind.hpp"

namespace landfall {
namespace {

struct Envelope {
  Envelope(const char* text, std::size_t size) : body{const_cast<char*>(text), size} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostFds * sizeof(int))> control{};
  msghdr message{nullptr, 0, &body, 1, control.data(), control.size(), 0};
};

}  // namespace

int send_parcel(const Fd& socket, const std::string& text, const std::vector<int>& fds,
                Time deadline) {
  Envelope envelope(text.data(), text.size());
  cmsghdr* header = CMSG_FIRSTHDR(&envelope.message);
  *header = {CMSG_LEN(fds.size() * sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  std::copy(fds.begin(), fds.end(), reinterpret_cast<int*>(CMSG_DATA(header)));
  envelope.message.msg_controllen = CMSG_SPACE(fds.size() * sizeof(int));
  while (TEMP_FAILURE_RETRY(sendmsg(socket.get(), &envelope.message, MSG_NOSIGNAL)) < 0) {
    const int error = errno;
    if (error != ETOOMANYREFS || clock_now() >= deadline) return error;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return 0;
}

Parcel receive_parcel(const Fd& socket, Time deadline) {
  if (!wait_readable(socket, deadline)) return {};
  std::array<char, 1024> text{};
  Envelope envelope(text.data(), text.size());
  const ssize_t size = recvmsg(socket.get(), &envelope.message, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  if (size <= 0) return {};
  Parcel parcel{{text.data(), static_cast<std::size_t>(size)}, {}};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&envelope.message)) {
    const auto* fds = reinterpret_cast<const int*>(CMSG_DATA(header));
    const std::size_t count = (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (std::size_t i = 0; i < count; ++i) parcel.fds.emplace_back(fds[i]);
  }
  if ((envelope.message.msg_flags & MSG_CTRUNC) != 0) {
    throw Error(Code::startup, "cannot take more descriptors: raise ulimit -n");
  }
  return parcel;
}

Fd pidfd_of(pid_t pid) { return Fd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

// Older valgrinds refuse the call with five lines of warning.
Fd own_pidfd() { return is_under_valgrind() ? Fd() : pidfd_of(getpid()); }

Fd peer_pidfd(const Fd& socket) {
  Fd pidfd = pidfd_of(peer_pid(socket));
  if (errno != ESRCH) checked(pidfd.get(), "open a pidfd");
  return pidfd;
}

pid_t pid_of(const Fd& pidfd) {
  std::ifstream info("/proc/self/fdinfo/" + std::to_string(pidfd.get()));
  pid_t pid = 0;
  for (std::string word; info >> word;) {
    if (word == "Pid:") info >> pid;
  }
  return std::max(pid, 0);
}

Duration cpu_time_of_process(pid_t pid) {
  clockid_t clock{};
  timespec used{};
  if (pid > 0 && clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

}  // namespace landfall
