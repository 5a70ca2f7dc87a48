#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/fd.hpp"

// Sockets in the abstract namespace, which leave nothing behind. Any user may call such a name, or
// take one that is free. So all connections are made here, and only within one user.

namespace landfall {

struct LocalName {
  explicit LocalName(std::string_view text);
  explicit LocalName(std::uint64_t number);

  const sockaddr* generic() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{AF_UNIX, {}};
  socklen_t size = sizeof address;
};

/// `type` is as for socket().
Fd listen_locally(const LocalName& name, int type = SOCK_SEQPACKET);
/// On a failure it is empty and sets errno, to EACCES if another user listens there.
Fd connect_locally(const LocalName& name, int type = SOCK_SEQPACKET);
/// The same if another user has called. `flags` are as for accept4(). This and the next two take
/// SIGURG, so they are not for ranks.
Fd accept_locally(const Fd& listener, int flags = 0);
/// All calls of this user that were waiting, however many others keep coming.
std::vector<Fd> accept_waiting(const Fd& listener);
/// Hangs up on all who wait, and refuses later calls. Any process can then close it at once.
void stop_listening(const Fd& listener);

/// A datagram socket that can hold a name, and to which nobody can send. Empty on a failure.
Fd open_deaf_socket();

/// 0 if it is outside our PID namespace.
pid_t peer_pid(const Fd& socket);

}  // namespace landfall
