#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace landfall {

/// An IPv4 or IPv6 address. It may lie in shared memory, and travel as it is. All zeroes mean none.
class IpAddress {
 public:
  IpAddress() = default;
  explicit IpAddress(in_addr address);
  explicit IpAddress(const in6_addr& address);

  /// Takes numbers only, and looks up no name.
  static std::optional<IpAddress> parse(std::string_view text);
  /// 127.0.0.1
  static IpAddress loopback();

  explicit operator bool() const { return *this != IpAddress(); }
  auto operator<=>(const IpAddress&) const = default;

  bool is_v6() const { return words_[0] != 0 || words_[1] != 0 || words_[2] != kMappedMark; }
  int family() const { return is_v6() ? AF_INET6 : AF_INET; }
  in_addr v4() const { return {words_[3]}; }
  in6_addr v6() const;
  /// What a socket binds to listen on all addresses of this one's family.
  IpAddress wildcard() const { return is_v6() ? IpAddress() : IpAddress(in_addr{}); }
  /// Of the IP and UDP headers together.
  int header_bytes() const { return is_v6() ? 48 : 28; }

  bool is_loopback() const;
  bool is_link_local() const;
  /// The first address of its subnet. `prefix` counts the bits of its own family.
  IpAddress masked(int prefix) const;
  int bits() const { return is_v6() ? 128 : 32; }

  std::string text() const;

 private:
  /// An IPv4 address is kept as ::ffff:a.b.c.d.
  static constexpr std::uint32_t kMappedMark = 0xffff0000;

  std::array<std::uint32_t, 4> words_ = {};  ///< In network byte order.
};

/// An address and a port, as system calls take and give them. Ports are in network byte order.
class SocketAddress {
 public:
  /// Room for the kernel to write an address of either family.
  SocketAddress() = default;
  SocketAddress(const IpAddress& ip, std::uint16_t port);
  /// `address` is of one of the two families.
  explicit SocketAddress(const sockaddr* address);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage_); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t size() const { return is_v4() ? sizeof(sockaddr_in) : sizeof(sockaddr_in6); }

  IpAddress ip() const;
  std::uint16_t port() const { return storage_.sin6_port; }

 private:
  bool is_v4() const { return storage_.sin6_family == AF_INET; }

  /// A sockaddr_in has the same first two fields, and its address where this has sin6_flowinfo.
  sockaddr_in6 storage_ = {};
};

}  // namespace landfall
