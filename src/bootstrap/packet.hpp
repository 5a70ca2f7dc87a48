#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/fd.hpp"

// One message on a local packet socket between a rank and its launcher. Neither call waits.

namespace landfall {

struct Packet {
  std::string bytes;
  pid_t sender = 0;  ///< If the socket has SO_PASSCRED.
  Fd attached{};
};

std::optional<Packet> receive_packet(int socket);
/// Returns 0 or an errno. `attached` is a descriptor or -1.
int send_packet(int socket, std::string_view bytes, int attached = -1);

}  // namespace landfall
