#pragma once

#include <vector>

#include "base/bytes.hpp"
#include "launcher/descriptors.hpp"
#include "settings/interface.hpp"

namespace landfall {

/// A UDP socket on each of some addresses, all with one port.
class EchoSockets {
 public:
  struct Socket {
    Interface card;
    Fd fd;
  };

  /// Keeps the port if it can. Leaves out an address that cannot be bound.
  void bind(const std::vector<Interface>& cards);
  /// In network byte order.
  std::uint16_t port() const { return port_; }
  /// Readable if any socket is.
  int fd() const { return all_.fd(); }

  /// From the cards on the subnet of `target`, or else from all, since any may be dead.
  void send(Bytes bytes, const SocketAddress& target) const;
  const std::vector<Socket>& each() const { return sockets_; }

 private:
  void add(const Interface& card);

  SocketSet all_;
  std::vector<Socket> sockets_;
  std::uint16_t port_ = 0;
};

}  // namespace landfall
