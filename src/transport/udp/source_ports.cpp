#include "transport/udp/source_ports.hpp"

#include <net/if.h>
#include <sys/resource.h>

namespace landfall {
namespace {

/// After a socket could not be opened.
constexpr int kSendsBetweenTries = 256;

int set(const Fd& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value);
}

/// Empty if that fails.
Fd bind_any_port(const IpAddress& ip) {
  Fd bound(socket(ip.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const SocketAddress address(ip, 0);
  return bound && bind(bound.get(), address.get(), address.size()) == 0 ? std::move(bound) : Fd();
}

}  // namespace

IpOptions IpOptions::of(const IpAddress& address) {
  if (address.is_v6())
    return {IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_RECVERR, IPV6_UNICAST_IF, IPV6_MTU};
  return {IPPROTO_IP, IP_MTU_DISCOVER, IP_RECVERR, IP_UNICAST_IF, IP_MTU};
}

SourcePorts::SourcePorts(Fd listening, const EngineConfig& config)
    : config_(config), ip_(IpOptions::of(config.ends[config.node][0].ip)) {
  checked(prepare(listening), "forbid IP fragments and ask for ICMP errors");
  rails_[0] = std::move(listening);
}

int SourcePorts::prepare(const Fd& socket) const {
  static_assert(IP_PMTUDISC_DO == IPV6_PMTUDISC_DO);
  if (set(socket, ip_.level, ip_.mtu_discover, IP_PMTUDISC_DO) < 0) return -1;
  // Newer kernels record no path MTU under 1,280, so only the ICMP message tells of one. Without
  // this, a send would also hide that the card's own queue has dropped it.
  return set(socket, ip_.level, ip_.receive_errors, 1);
}

int SourcePorts::of(Route route) {
  // A firewall may pass no other source port than the one that the user has named.
  Fd& socket =
      route.flow != 0 ? spares_[route.flow - 1] : rails_[config_.has_fixed_ports ? 0 : route.rail];
  if (!socket && --sends_until_try_ < 0) {
    socket = open();
    sends_until_try_ = socket ? 0 : kSendsBetweenTries;
  }
  return socket ? socket.get() : listening();
}

void SourcePorts::find_card(int rail) {
  new_cards_[rail] = static_cast<int>(if_nametoindex(config_.ends[config_.node][rail].name.data()));
}

Fd SourcePorts::open() const {
  const IpAddress& own = config_.ends[config_.node][0].ip;
  Fd opened = bind_any_port(config_.job.rails > 1 ? own.wildcard() : own);
  // The upper half of the descriptors is left to what cannot do without them.
  rlimit files{};
  if (getrlimit(RLIMIT_NOFILE, &files) != 0 || std::cmp_greater(opened.get(), files.rlim_cur / 2))
    return {};
  int buffer = 0;
  socklen_t size = sizeof buffer;
  // The kernel reports twice what was asked for.
  const bool is_ready = opened && prepare(opened) == 0 &&
                        getsockopt(listening(), SOL_SOCKET, SO_SNDBUF, &buffer, &size) == 0 &&
                        set(opened, SOL_SOCKET, SO_SNDBUF, buffer / 2) == 0;
  return is_ready ? std::move(opened) : Fd();
}

std::optional<int> SourcePorts::route_mtu(int node, int rail) const {
  const RailEnd& end = config_.ends[node][rail];
  const Fd asker = bind_any_port(config_.ends[config_.node][rail].ip);
  const SocketAddress target(end.ip, 0);
  int mtu = 0;
  socklen_t size = sizeof mtu;
  const bool known =
      asker &&
      set(asker, ip_.level, ip_.unicast_card, static_cast<int>(htonl(card(node, rail)))) == 0 &&
      connect(asker.get(), target.get(), target.size()) == 0 &&
      getsockopt(asker.get(), ip_.level, ip_.mtu, &mtu, &size) == 0;
  return known ? std::optional(mtu) : std::nullopt;
}

}  // namespace landfall
