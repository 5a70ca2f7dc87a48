#include "base/user_socket.hpp"

#include <fmt/format.h>

#include <optional>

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

Fd if_same_user(Fd connection) {
  if (const auto peer = peer_of(connection); peer && peer->uid == geteuid()) return connection;
  connection = Fd();
  errno = EACCES;
  return {};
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
  return if_same_user(std::move(connection));
}

Fd accept_locally(const Fd& listener, int flags) {
  Fd connection(accept4(listener.get(), nullptr, nullptr, flags | SOCK_CLOEXEC));
  return connection ? if_same_user(std::move(connection)) : Fd();
}

pid_t peer_pid(const Fd& socket) { return peer_of(socket).value_or(ucred{}).pid; }

}  // namespace landfall
