#include "launcher/rendezvous/endpoint.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include "landfall/error.hpp"
#include "settings/interface.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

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

}  // namespace landfall
