#include "base/user_socket.hpp"

#include <fmt/format.h>

#include <csignal>
#include <ctime>
#include <optional>

#include "base/waiting.hpp"

namespace landfall {
namespace {

Fd make_socket(int type) {
  return Fd(checked(socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "create a local socket"));
}

std::optional<ucred> peer_of(const Fd& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer;
}

/// Closing drops the descriptors that the caller has sent. The last close of a socket waits for as
/// long as its SO_LINGER says, unless a signal comes.
void hang_up(Fd connection) {
  struct sigaction nothing {};
  nothing.sa_handler = [](int) {};
  sigaction(SIGURG, &nothing, nullptr);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGURG;
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  sigset_t urgent{};
  sigset_t before{};
  sigaddset(&urgent, SIGURG);
  pthread_sigmask(SIG_UNBLOCK, &urgent, &before);
  constexpr itimerspec kEachMillisecond{{0, 1'000'000}, {0, 1'000'000}};
  timer_settime(timer, 0, &kEachMillisecond, nullptr);
  connection = Fd();
  timer_delete(timer);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

bool is_same_user(const Fd& connection) {
  const auto peer = peer_of(connection);
  return peer && peer->uid == geteuid();
}

}  // namespace

LocalName::LocalName(std::string_view text)
    : size(offsetof(sockaddr_un, sun_path) + 1 +
           text.copy(address.sun_path + 1, sizeof address.sun_path - 1)) {}

LocalName::LocalName(std::uint64_t number) {
  fmt::format_to(address.sun_path + 1, "landfall-{:016x}", number);
}

Fd listen_locally(const LocalName& name, int type) {
  Fd listener = make_socket(type);
  checked(bind(listener.get(), name.generic(), name.size), "bind a local socket");
  checked(listen(listener.get(), SOMAXCONN), "listen on a local socket");
  return listener;
}

Fd connect_locally(const LocalName& name, int type) {
  Fd connection = make_socket(type);
  if (TEMP_FAILURE_RETRY(connect(connection.get(), name.generic(), name.size)) < 0) return {};
  if (is_same_user(connection)) return connection;
  connection = Fd();
  errno = EACCES;
  return {};
}

Fd accept_locally(const Fd& listener, int flags) {
  Fd connection(accept4(listener.get(), nullptr, nullptr, flags | SOCK_CLOEXEC));
  if (!connection || is_same_user(connection)) return connection;
  hang_up(std::move(connection));
  errno = EACCES;
  return {};
}

std::vector<Fd> accept_waiting(const Fd& listener) {
  std::vector<Fd> connections;
  // The listener holds one more than it was told.
  for (int call = 0; call <= SOMAXCONN && wait_readable(listener, clock_now()); ++call) {
    if (Fd connection = accept_locally(listener)) {
      connections.push_back(std::move(connection));
    } else if (errno != EACCES && errno != EINVAL) {  // EINVAL follows stop_listening().
      checked(-1, "accept a rank");
    }
  }
  return connections;
}

void stop_listening(const Fd& listener) {
  shutdown(listener.get(), SHUT_RD);
  while (Fd connection{accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)})
    hang_up(std::move(connection));
}

Fd open_deaf_socket() {
  Fd deaf(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (deaf) shutdown(deaf.get(), SHUT_RD);
  return deaf;
}

pid_t peer_pid(const Fd& socket) { return peer_of(socket).value_or(ucred{}).pid; }

}  // namespace landfall
