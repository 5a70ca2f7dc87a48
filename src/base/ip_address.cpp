#include "base/ip_address.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>

namespace landfall {

static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
static_assert(offsetof(sockaddr_in, sin_addr) == offsetof(sockaddr_in6, sin6_flowinfo));

IpAddress::IpAddress(in_addr address) : words_{0, 0, kMappedMark, address.s_addr} {}

IpAddress::IpAddress(const in6_addr& address) : words_(std::bit_cast<decltype(words_)>(address)) {}

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  const std::string terminated(text);
  if (in_addr v4{}; ::inet_pton(AF_INET, terminated.c_str(), &v4) == 1) return IpAddress(v4);
  if (in6_addr v6{}; ::inet_pton(AF_INET6, terminated.c_str(), &v6) == 1) return IpAddress(v6);
  return std::nullopt;
}

IpAddress IpAddress::loopback() { return IpAddress(in_addr{htonl(INADDR_LOOPBACK)}); }

in6_addr IpAddress::v6() const { return std::bit_cast<in6_addr>(words_); }

bool IpAddress::is_loopback() const {
  return is_v6() ? *this == IpAddress(in6addr_loopback) : ntohl(words_[3]) >> 24 == IN_LOOPBACKNET;
}

bool IpAddress::is_link_local() const {
  return is_v6() ? ntohl(words_[0]) >> 22 == 0xfe80 >> 6 : ntohl(words_[3]) >> 16 == 0xa9fe;
}

IpAddress IpAddress::masked(int prefix) const {
  IpAddress first = *this;
  int kept = prefix + 128 - bits();
  for (std::uint32_t& word : first.words_) {
    word &= htonl(static_cast<std::uint32_t>(~std::uint64_t{0} << (32 - std::clamp(kept, 0, 32))));
    kept -= 32;
  }
  return first;
}

std::string IpAddress::text() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return ::inet_ntop(family(), &words_[is_v6() ? 0 : 3], text.data(), text.size());
}

SocketAddress::SocketAddress(const IpAddress& ip, std::uint16_t port) {
  storage_.sin6_family = ip.family();
  storage_.sin6_port = port;
  if (ip.is_v6()) {
    storage_.sin6_addr = ip.v6();
  } else {
    storage_.sin6_flowinfo = ip.v4().s_addr;
  }
}

SocketAddress::SocketAddress(const sockaddr* address) {
  storage_.sin6_family = address->sa_family;
  std::memcpy(&storage_, address, size());
}

IpAddress SocketAddress::ip() const {
  return is_v4() ? IpAddress(in_addr{storage_.sin6_flowinfo}) : IpAddress(storage_.sin6_addr);
}

}  // namespace landfall
