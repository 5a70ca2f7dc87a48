#include "transport/udp/source_ports.hpp"

#include <fcntl.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <algorithm>

namespace landfall {
namespace {

/// After a socket could not be opened.
constexpr int kSendsBetweenTries = 256;
constexpr std::uint16_t kDiscardPort = 9;

int set(const Fd& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value);
}

/// Empty if that fails. It shares a port that is given. A `card` of 0 means any.
Fd bind_sender(const SocketAddress& address, int card) {
  Fd bound(socket(address.ip().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool is_bound = bound &&
                        (card == 0 || set(bound, SOL_SOCKET, SO_BINDTOIFINDEX, card) == 0) &&
                        (address.port() == 0 || set(bound, SOL_SOCKET, SO_REUSEPORT, 1) == 0) &&
                        bind(bound.get(), address.get(), address.size()) == 0;
  return is_bound ? std::move(bound) : Fd();
}

}  // namespace

IpOptions IpOptions::of(const IpAddress& address) {
  if (address.is_v6())
    return {IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_RECVERR,   IPV6_UNICAST_IF,
            IPV6_MTU,     IPV6_TCLASS,       IPV6_RECVTCLASS};
  return {IPPROTO_IP, IP_MTU_DISCOVER, IP_RECVERR, IP_UNICAST_IF, IP_MTU, IP_TOS, IP_RECVTOS};
}

SourcePorts::SourcePorts(const EngineConfig& config)
    : config_(config), ip_(IpOptions::of(own_ip(0))) {
  for (int rail = 0; rail < rails(); ++rail) {
    for (int node = 0; node < config.job.nodes; ++node)
      rails_[rail].card = std::max(rails_[rail].card, config.ends[node][rail].card);
  }
}

SourcePorts::SourcePorts(RailSockets listening, const EngineConfig& config) : SourcePorts(config) {
  if (rails() > 1) all_listening_ = Fd(checked(epoll_create1(EPOLL_CLOEXEC), "watch the rails"));
  for (int rail = 0; rail < rails(); ++rail) {
    OfRail& own = rails_[rail];
    own.listening = std::move(listening[rail]);
    checked(prepare(own.listening), "set a socket's IP options");
    // Before Linux 5.7 only root may, and the card stays a hint for others.
    if (must_bind_to_card(rail)) own.on_card = open_on_card(rail, own.card);
    if (!all_listening_) continue;
    epoll_event readable{.events = EPOLLIN, .data = {}};
    checked(epoll_ctl(all_listening_.get(), EPOLL_CTL_ADD, own.listening.get(), &readable),
            "watch a rail");
  }
}

SourcePorts SourcePorts::copy() const {
  SourcePorts other(config_);
  for (int rail = 0; rail < rails(); ++rail) {
    other.rails_[rail].listening = Fd(fcntl(rails_[rail].first_flow(), F_DUPFD_CLOEXEC, 0));
    other.find_card(rail);
  }
  return other;
}

/// A node on this machine whose address is another card's could not be reached.
bool SourcePorts::must_bind_to_card(int rail) const {
  const auto takes_card = [&](const RailEnds& ends) {
    return ends[rail].card != 0 || ends[rail].ip == own_ip(rail);
  };
  return own_ip(rail).is_v6() && rails_[rail].card != 0 &&
         std::ranges::all_of(std::span(config_.ends).first(config_.job.nodes), takes_card);
}

int SourcePorts::prepare(const Fd& socket) const {
  static_assert(IP_PMTUDISC_DO == IPV6_PMTUDISC_DO);
  if (set(socket, ip_.level, ip_.mtu_discover, IP_PMTUDISC_DO) < 0) return -1;
  if (set(socket, ip_.level, ip_.traffic_class, config_.dscp << 2 | IPTOS_ECN_ECT0) < 0) return -1;
  // Newer kernels record no path MTU under 1,280, so only the ICMP message tells of one. Without
  // this, a send would also hide that the card's own queue has dropped it.
  return set(socket, ip_.level, ip_.receive_errors, 1);
}

bool SourcePorts::prepare_to_send(const Fd& socket) const {
  int buffer = 0;
  socklen_t size = sizeof buffer;
  // The kernel reports twice what was asked for.
  return socket && prepare(socket) == 0 &&
         getsockopt(listening(), SOL_SOCKET, SO_SNDBUF, &buffer, &size) == 0 &&
         set(socket, SOL_SOCKET, SO_SNDBUF, buffer / 2) == 0;
}

int SourcePorts::of(Route route) {
  OfRail& own = rails_[route.rail];
  if (route.flow == 0) return own.first_flow();
  Fd& socket = own.spares[route.flow - 1];
  if (!socket && --sends_until_try_ < 0) {
    socket = open_spare(route.rail);
    sends_until_try_ = socket ? 0 : kSendsBetweenTries;
  }
  return socket ? socket.get() : own.first_flow();
}

void SourcePorts::find_card(int rail) {
  OfRail& own = rails_[rail];
  const auto card = static_cast<int>(if_nametoindex(config_.ends[config_.node][rail].name.data()));
  if (card == 0 || card == own.card) return;
  if (own.on_card) {
    const Fd renewed = open_on_card(rail, card);
    if (!renewed) return;  // The card has yet to get its address back.
    dup3(renewed.get(), own.on_card.get(), O_CLOEXEC);
    own.spares = {};
  }
  own.card = card;
}

/// A firewall may pass no other source port than the one that the user has named.
Fd SourcePorts::open_on_card(int rail, int card) const {
  const Fd& shared = rails_[rail].listening;
  SocketAddress address;
  socklen_t size = sizeof address;
  // After release() it is of another family.
  if (getsockname(shared.get(), address.get(), &size) != 0 || address.ip() != own_ip(rail))
    return {};
  set(shared, SOL_SOCKET, SO_REUSEPORT, 1);
  Fd opened = bind_sender(address, card);
  // Once it is connected it can still send anywhere, but takes no arrivals from the one that
  // listens.
  const SocketAddress nowhere(own_ip(rail), htons(kDiscardPort));
  const bool is_ready =
      prepare_to_send(opened) && connect(opened.get(), nowhere.get(), nowhere.size()) == 0;
  return is_ready ? std::move(opened) : Fd();
}

Fd SourcePorts::open_spare(int rail) const {
  Fd opened = bind_sender({own_ip(rail), 0}, rails_[rail].on_card ? rails_[rail].card : 0);
  // The upper half of the descriptors is left to what cannot do without them.
  rlimit files{};
  if (getrlimit(RLIMIT_NOFILE, &files) != 0 || std::cmp_greater(opened.get(), files.rlim_cur / 2))
    return {};
  return prepare_to_send(opened) ? std::move(opened) : Fd();
}

std::optional<int> SourcePorts::route_mtu(int node, int rail) const {
  const RailEnd& end = config_.ends[node][rail];
  const bool binds_card = static_cast<bool>(rails_[rail].on_card);
  const Fd asker = bind_sender({own_ip(rail), 0}, binds_card ? card(node, rail) : 0);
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

void SourcePorts::release() {
  const Fd unbound(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  for (const OfRail& own : rails_) {
    for (const Fd* each : {&own.listening, &own.on_card}) {
      if (*each) dup3(unbound.get(), each->get(), O_CLOEXEC);
    }
  }
}

void SourcePorts::close_in_child() const {
  for (const OfRail& own : rails_) {
    for (const Fd* each : {&own.listening, &own.on_card}) {
      if (*each) close(each->get());
    }
  }
}

}  // namespace landfall
