#pragma once

#include <map>
#include <memory_resource>
#include <vector>

#include "base/hash.hpp"
#include "base/network_profile.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// A node's emulated link, which all its sockets share.
struct Uplink {
  NetworkProfile profile;
  std::uint64_t seed = 0;
  /// Not 0 if an RDMA card carries the datagrams in place of a socket. Each peer then has one path,
  /// which takes packets of this size, and what is known of the IP network does not apply.
  int fabric_mtu = 0;
};

/// Delays, drops, copies or damages one socket's datagrams, as the network profile says.
class EmulatedLink {
 public:
  /// The node's sockets share `busy_until`. `self` and `thread` set this one's draws apart.
  EmulatedLink(const Uplink& uplink, std::atomic<Time>& busy_until, int self, int thread)
      : profile_(uplink.profile),
        busy_until_(busy_until),
        random_(hash_of(uplink.seed, self, thread)),
        thread_(thread),
        is_on_fabric_(uplink.fabric_mtu != 0) {}

  /// Makes pending what was delayed until `now`.
  void begin(Time now);
  void send(const Outgoing& datagram);
  /// Sends `first` and those that follow it in its block, which are as long.
  void send_alike(const Outgoing& first, std::size_t count);
  /// A copy that lasts until clear().
  Bytes keep(Bytes bytes);

  std::span<const Outgoing> pending() const { return pending_; }
  void clear();
  Time deadline() const { return delayed_.empty() ? kNever : delayed_.begin()->first; }

 private:
  struct Delayed {
    Outgoing datagram;
    std::vector<std::byte> payload;
  };

  void impair(const Outgoing& datagram);
  bool is_of_step(const Header& header) const;
  void hold(const Outgoing& datagram);
  void pass(const Outgoing& datagram);
  std::optional<Time> pass_rate_limit(const Outgoing& datagram);

  const NetworkProfile& profile_;
  std::atomic<Time>& busy_until_;
  Random random_;
  int thread_;
  bool is_on_fabric_;
  Time now_;
  std::vector<Outgoing> pending_;
  std::size_t held_ = 0;  ///< At the end of those.
  std::multimap<Time, Delayed> delayed_;
  std::pmr::monotonic_buffer_resource kept_;
};

}  // namespace landfall
