#include "bootstrap/presence.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/hash.hpp"
#include "base/user_socket.hpp"

namespace landfall {
namespace {

Fd open_socket() {
  Fd socket = open_deaf_socket();
  checked(socket.get(), "open a socket");
  return socket;
}

/// `call` is bind or connect.
int call_with_name(const auto& call, const Fd& socket, std::uint64_t group, int index) {
  sockaddr_un name{AF_UNIX, {}};
  fmt::format_to(&name.sun_path[1], "landfall-joins-{:x}-{}", group, index);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
}

}  // namespace

Presence::Presence(std::string_view group, int index, int count)
    : group_(hash_text(group)), count_(count), socket_(open_socket()) {
  // If an earlier try of this process still holds the name, that serves as well.
  if (call_with_name(::bind, socket_, group_, index) < 0 && errno != EADDRINUSE)
    checked(-1, "name a local socket");
}

bool Presence::have_all_come() {
  const Fd probe = open_socket();
  while (seen_ < count_ && call_with_name(::connect, probe, group_, seen_) == 0) ++seen_;
  return seen_ == count_;
}

}  // namespace landfall
