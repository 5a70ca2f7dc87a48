#include "launcher/restart/echo_sockets.hpp"

#include <algorithm>

#include "base/bound_socket.hpp"

namespace landfall {
namespace {

/// A port that is free on one address may be taken on another.
constexpr int kPortsToTry = 4;

}  // namespace

void EchoSockets::bind(const std::vector<Interface>& cards) {
  const auto is_on = [](const Socket& socket, const Interface& card) {
    return socket.card.address == card.address;
  };
  for (int tries = 0; tries < kPortsToTry && !std::ranges::equal(sockets_, cards, is_on); ++tries) {
    sockets_.clear();
    if (tries > 0) port_ = 0;
    for (const Interface& card : cards) add(card);
  }
}

void EchoSockets::add(const Interface& card) try {
  BoundSocket bound = bind_udp(card.address, ntohs(port_));
  all_.add(bound.socket.get());
  port_ = bound.port;
  sockets_.push_back({card, std::move(bound.socket)});
} catch (const Error&) {
  // To the others this card is then behind a firewall.
}

void EchoSockets::send(Bytes bytes, const SocketAddress& target) const {
  const auto is_near = [&](const Socket& each) {
    return each.card.shares_subnet_with(target.ip());
  };
  const bool is_routed = std::ranges::none_of(sockets_, is_near);
  for (const Socket& each : sockets_) {
    if (is_routed || is_near(each))
      ::sendto(each.fd.get(), bytes.data(), bytes.size(), MSG_DONTWAIT, target.get(),
               target.size());
  }
}

}  // namespace landfall
