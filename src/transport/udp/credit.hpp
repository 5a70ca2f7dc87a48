#pragma once

#include <vector>

#include "base/queue.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// What a put costs beyond its bytes: a socket charges this much for even the smallest datagram.
inline constexpr std::uint64_t kCostPerPut = 768;

/// Replies are free, so that they never wait. The asking lane has made room for them.
constexpr std::uint64_t cost_of(Kind kind, std::uint64_t bytes, bool ends_put) {
  return kind == Kind::reply ? 0 : bytes + (ends_put ? kCostPerPut : 0);
}

/// Shares one socket's buffer among its senders. Each may always have standing() in flight, and the
/// rest is granted in whole trains, in turn, to those that want more. All totals only grow.
class Credit {
 public:
  Credit(std::uint64_t buffer_bytes, int nodes);

  std::uint64_t standing() const { return standing_; }
  std::uint64_t granted(int node) const { return accounts_[node].granted; }
  std::uint64_t received(int node) const { return accounts_[node].received; }
  /// Whether everything that the sender has announced is here.
  bool has_all(int node) const { return accounts_[node].received >= accounts_[node].wanted; }

  void on_demand(int node, std::uint64_t total);
  /// For the low bits that a fresh datagram carries.
  void on_short_demand(int node, std::uint32_t total);
  void on_receive(int node, std::uint64_t cost);
  /// Bytes that are on the wire, not in the buffer: what the socket drains in a round trip.
  void set_in_transit(std::uint64_t bytes) { in_transit_ = bytes; }

  /// Makes room for a reply before its request is sent. False if the request must wait.
  bool expect_reply(int node, std::uint64_t bytes);
  void on_reply(int node, std::uint64_t bytes);

  /// Grants one train, and returns to whom, or -1 if there is no need or no room.
  int grant();

 private:
  struct Account {
    std::uint64_t wanted = 0;
    std::uint64_t granted = 0;
    std::uint64_t received = 0;
    std::uint64_t replies = 0;
    bool queued = false;
  };

  std::uint64_t covered(const Account& account) const {
    return std::max(account.granted, account.received + standing_);
  }
  std::uint64_t lent_to(const Account& account) const {
    return covered(account) - account.received - standing_;
  }
  void queue_if_needy(int node);

  std::uint64_t standing_;
  std::uint64_t pool_;
  std::uint64_t in_transit_ = 0;
  std::uint64_t lent_ = 0;
  std::vector<Account> accounts_;
  Queue<int> needy_;
};

}  // namespace landfall
