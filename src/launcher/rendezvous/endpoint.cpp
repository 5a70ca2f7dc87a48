#include "launcher/rendezvous/endpoint.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <thread>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "landfall/error.hpp"
#include "launcher/rendezvous/rendezvous.hpp"
#include "settings/interface.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr Duration kLookUpPeriod = std::chrono::milliseconds(250);

/// Returns why it failed, or nothing.
std::string look_up(const std::string& host, in_addr& address) {
  addrinfo hints{};
  hints.ai_family = AF_INET;
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    return fmt::format("cannot find an IPv4 address for '{}': {}", host, ::gai_strerror(error));
  }
  address = reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr;
  ::freeaddrinfo(found);
  return "";
}

}  // namespace

TcpEndpoint resolve_endpoint(const std::string& name, std::optional<Duration> patience) try {
  const auto parts = split(name, ':');
  if (parts.size() != 2 || parts.front().empty()) {
    throw Error(Code::invalid_argument,
                fmt::format("'{}' is not a host and a port, such as host0:7400", name));
  }
  const auto port = static_cast<std::uint16_t>(parse_count(parts.back(), 1, UINT16_MAX));
  const std::string host(parts.front());
  TcpEndpoint endpoint{name, {AF_INET, htons(port), {}, {}}};
  std::string trouble = look_up(host, endpoint.address.sin_addr);
  // A mistyped name should not show only at the deadline.
  if (!trouble.empty()) log_line("--rendezvous: {}; waiting for it", trouble);
  for (const Time since = clock_now(); patience && !trouble.empty();) {
    if (clock_now() - since >= *patience) {
      throw Error(Code::invalid_argument,
                  describe_lateness(trouble + "; it did not appear", *patience));
    }
    std::this_thread::sleep_for(kLookUpPeriod);
    trouble = look_up(host, endpoint.address.sin_addr);
  }
  const bool means_loopback = host.starts_with("127.") || host.starts_with("localhost");
  endpoint.listen_everywhere = is_loopback(endpoint.address.sin_addr.s_addr) && !means_loopback;
  return endpoint;
} catch (const Error& error) {
  throw Error(error.code(), fmt::format("--rendezvous: {}", error.what()));
}

}  // namespace landfall
