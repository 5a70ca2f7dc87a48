#include "launcher/rendezvous/endpoint.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include "settings/interface.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

Fd open_socket() {
  Fd socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                    "open a TCP socket"));
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  return socket;
}

sockaddr_in own_address(int socket) {
  sockaddr_in address{};
  socklen_t length = sizeof address;
  ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &length);
  return address;
}

sockaddr_in look_up(const std::string& host) {
  addrinfo hints{};
  hints.ai_family = AF_INET;
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw Error(Code::invalid_argument, fmt::format("cannot find an IPv4 address for '{}': {}",
                                                    host, ::gai_strerror(error)));
  }
  const sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(found->ai_addr);
  ::freeaddrinfo(found);
  return address;
}

}  // namespace

TcpEndpoint resolve_endpoint(const std::string& name) try {
  const auto parts = split(name, ':');
  if (parts.size() != 2 || parts.front().empty()) {
    throw Error(Code::invalid_argument,
                fmt::format("'{}' is not a host and a port, such as host0:7400", name));
  }
  const auto port = static_cast<std::uint16_t>(parse_count(parts.back(), 1, UINT16_MAX));
  const std::string host(parts.front());
  TcpEndpoint endpoint{name, look_up(host)};
  endpoint.address.sin_port = htons(port);
  const bool means_loopback = host.starts_with("127.") || host.starts_with("localhost");
  endpoint.listen_everywhere = is_loopback(endpoint.address.sin_addr.s_addr) && !means_loopback;
  return endpoint;
} catch (const Error& error) {
  throw Error(error.code(), fmt::format("--rendezvous: {}", error.what()));
}

Fd listen_at(const TcpEndpoint& endpoint) {
  Fd socket = open_socket();
  sockaddr_in address = endpoint.address;
  if (endpoint.listen_everywhere) address.sin_addr.s_addr = htonl(INADDR_ANY);
  const std::string action = "listen on " + endpoint.name + " as node 0";
  const int bound = ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address);
  if (bound < 0 && errno == EADDRNOTAVAIL) {
    throw Error(Code::startup, fmt::format("cannot {}: {} is not an address of this machine",
                                           action, format_address(address.sin_addr.s_addr)));
  }
  checked(bound, action);
  checked(::listen(socket.get(), SOMAXCONN), action);
  return socket;
}

Fd connect_to(const TcpEndpoint& endpoint) {
  Fd socket = open_socket();
  const sockaddr_in& target = endpoint.address;
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target) < 0 &&
      errno != EINPROGRESS) {
    return {};
  }
  // While nobody listens, the kernel may pick the target's own port and connect us to ourselves.
  const sockaddr_in own = own_address(socket.get());
  if (own.sin_port == target.sin_port && own.sin_addr.s_addr == target.sin_addr.s_addr) {
    errno = ECONNREFUSED;
    return {};
  }
  return socket;
}

std::string route_of(int socket) {
  const std::uint32_t address = own_address(socket).sin_addr.s_addr;
  return is_loopback(address) ? "" : format_address(address);
}

}  // namespace landfall
