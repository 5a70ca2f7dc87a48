#include "shm/handover.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <fstream>
#include <optional>
#include <thread>

#include "base/clock.hpp"
#include "base/valgrind.hpp"
#include "shm/job_map.hpp"

namespace landfall {
namespace {

struct Envelope {
  Envelope(const char* text, std::size_t size) : body{const_cast<char*>(text), size} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostFds * sizeof(int))> control{};
  msghdr message{nullptr, 0, &body, 1, control.data(), control.size(), 0};
};

Fd make_socket() {
  return Fd(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "create a local socket"));
}

std::optional<ucred> peer_of(const Fd& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer;
}

}  // namespace

sockaddr_un local_address(std::uint64_t name) {
  sockaddr_un address{AF_UNIX, {}};
  fmt::format_to(address.sun_path + 1, "landfall-{:016x}", name);
  return address;
}

Fd listen_locally(std::uint64_t name) {
  Fd listener = make_socket();
  const sockaddr_un address = local_address(name);
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "bind the engine's local socket");
  checked(listen(listener.get(), kMaxRanksPerNode), "listen on the engine's local socket");
  return listener;
}

Fd connect_locally(std::uint64_t name) {
  Fd connection = make_socket();
  const sockaddr_un address = local_address(name);
  const auto* generic = reinterpret_cast<const sockaddr*>(&address);
  checked(TEMP_FAILURE_RETRY(connect(connection.get(), generic, sizeof address)),
          "reach this node's engine");
  return connection;
}

pid_t peer_pid(const Fd& socket) { return peer_of(socket).value_or(ucred{}).pid; }

bool peer_is_same_user(const Fd& socket) {
  const auto peer = peer_of(socket);
  return peer && peer->uid == geteuid();
}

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
  Fd pidfd = pidfd_of(peer_of(socket).value_or(ucred{}).pid);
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
