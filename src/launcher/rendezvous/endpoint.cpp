#include "launcher/rendezvous/endpoint.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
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

/// Gives `endpoint` its first address. Returns why that failed, or nothing.
std::string look_up(const std::string& host, TcpEndpoint& endpoint) {
  addrinfo hints{};
  hints.ai_family = AF_INET;
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    return fmt::format("cannot find an IPv4 address for '{}': {}", host, ::gai_strerror(error));
  }
  const auto address_of = [](const addrinfo* entry) {
    return reinterpret_cast<const sockaddr_in*>(entry->ai_addr)->sin_addr.s_addr;
  };
  const in_addr_t first = address_of(found);
  bool has_more = false;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next)
    has_more |= address_of(entry) != first;
  const bool means_loopback = host.starts_with("127.") || host.starts_with("localhost");
  endpoint.address.sin_addr.s_addr = first;
  endpoint.listen_everywhere = (is_loopback(first) || has_more) && !means_loopback;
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
  std::string trouble = look_up(host, endpoint);
  // A mistyped name should not show only at the deadline.
  if (!trouble.empty()) log_line("--rendezvous: {}; waiting for it", trouble);
  for (Duration waited{}; patience && !trouble.empty();) {
    if (waited >= *patience) {
      throw Error(Code::invalid_argument,
                  describe_lateness(trouble + "; it did not appear", *patience));
    }
    std::this_thread::sleep_for(kLookUpPeriod);
    // A slow name server counts. A suspension does not, or in a look-up for at most half the time.
    const Time asked_at = clock_now();
    trouble = look_up(host, endpoint);
    waited += kLookUpPeriod + std::min(clock_now() - asked_at, *patience / 2);
  }
  return endpoint;
} catch (const Error& error) {
  throw Error(error.code(), fmt::format("--rendezvous: {}", error.what()));
}

}  // namespace landfall
