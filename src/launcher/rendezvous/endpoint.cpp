#include "launcher/rendezvous/endpoint.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "launcher/reject.hpp"
#include "launcher/rendezvous/rendezvous.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr Duration kLookUpPeriod = std::chrono::milliseconds(250);

/// Gives `endpoint` its first address. Returns why that failed, or nothing.
std::string look_up(TcpEndpoint& endpoint) {
  const std::string host = endpoint.host();
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0)
    return fmt::format("cannot find an address for '{}': {}", host, ::gai_strerror(error));
  std::vector<IpAddress> addresses;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next)
    addresses.push_back(SocketAddress(entry->ai_addr).ip());
  ::freeaddrinfo(found);
  addresses = in_calling_order(std::move(addresses));
  const IpAddress first = addresses.front();
  const bool has_more = std::ranges::count(addresses, first) != std::ssize(addresses);
  endpoint.address = {first, endpoint.address.port()};
  endpoint.listen_everywhere = (first.is_loopback() || has_more) && !means_loopback(host);
  return "";
}

/// Such an address means nothing without the name of a card, which differs by machine.
bool needs_scope(const IpAddress& address) { return address.is_v6() && address.is_link_local(); }

void check_host(const TcpEndpoint& endpoint) {
  const std::string& name = endpoint.name;
  const std::string host = endpoint.host();
  const std::optional<IpAddress> address = IpAddress::parse(host.substr(0, host.find('%')));
  if (address && needs_scope(*address)) {
    reject("{} is link-local; give the machines other IPv6 addresses", host);
  }
  const bool fits = name.starts_with('[')
                        ? address && name.substr(0, name.rfind(':')) == "[" + host + "]"
                        : !host.empty() && std::ranges::count(name, ':') == 1;
  if (fits) return;
  reject("'{}' is not a host and a port, such as host0:7400 or [fd00::1]:7400", name);
}

}  // namespace

std::string TcpEndpoint::host() const {
  if (name.starts_with('[')) return name.substr(1, name.find(']') - 1);
  return std::string(split(name, ':').front());
}

bool means_loopback(std::string_view host) {
  return host.starts_with("127.") || host.starts_with("localhost") || host == "ip6-localhost" ||
         IpAddress::parse(host).value_or(IpAddress()).is_loopback();
}

std::string join_host_and_port(std::string_view host, int port) {
  if (host.find(':') == std::string_view::npos) return fmt::format("{}:{}", host, port);
  return fmt::format("[{}]:{}", host, port);
}

std::vector<IpAddress> in_calling_order(std::vector<IpAddress> addresses) {
  const auto is_idle = [](const IpAddress& each) {
    return needs_scope(each) || (each.is_v6() && each.is_loopback());
  };
  if (!std::ranges::all_of(addresses, is_idle)) std::erase_if(addresses, is_idle);
  std::ranges::stable_sort(addresses, {}, &IpAddress::is_v6);
  return addresses;
}

TcpEndpoint resolve_endpoint(const std::string& name, std::optional<Duration> patience) try {
  TcpEndpoint endpoint{name, {}};
  check_host(endpoint);
  endpoint.address = {{}, htons(parse_count(split(name, ':').back(), 1, UINT16_MAX))};
  std::string trouble = look_up(endpoint);
  // A mistyped name should not show only at the deadline.
  if (!trouble.empty()) log_line("--rendezvous: {}; waiting for it", trouble);
  for (Duration waited{}; patience && !trouble.empty();) {
    if (waited >= *patience) {
      reject("{}", describe_lateness(trouble + "; it did not appear", *patience));
    }
    std::this_thread::sleep_for(kLookUpPeriod);
    // A slow name server counts. A suspension does not, or in a look-up for at most half the time.
    const Time asked_at = clock_now();
    trouble = look_up(endpoint);
    waited += kLookUpPeriod + std::min(clock_now() - asked_at, *patience / 2);
  }
  return endpoint;
} catch (const Error& error) {
  throw Error(error.code(), fmt::format("--rendezvous: {}", error.what()));
}

}  // namespace landfall
