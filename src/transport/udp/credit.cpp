#include "transport/udp/credit.hpp"

namespace landfall {
namespace {

/// Seven 8 KiB blocks, less a little: a sender may overdraw by part of a datagram.
constexpr std::uint64_t kGrant = 7 * (8192 + kCostPerPut);

std::uint64_t standing_share(std::uint64_t buffer_bytes, int nodes) {
  const std::uint64_t share = buffer_bytes / 2 / std::max(nodes - 1, 1);
  // Less than a train is only good for small puts, and the pool makes better use of it.
  return share >= kGrant ? share : share / 4;
}

}  // namespace

Credit::Credit(std::uint64_t buffer_bytes, int nodes)
    : standing_(standing_share(buffer_bytes, nodes)),
      pool_(std::max(buffer_bytes - standing_ * (nodes - 1), kGrant)),
      accounts_(nodes) {}

void Credit::on_demand(int node, std::uint64_t total) {
  accounts_[node].wanted = std::max(accounts_[node].wanted, total);
  queue_if_needy(node);
}

void Credit::on_short_demand(int node, std::uint32_t total) {
  const std::uint64_t wanted = accounts_[node].wanted;
  const auto growth = static_cast<std::int32_t>(total - static_cast<std::uint32_t>(wanted));
  if (growth > 0) on_demand(node, wanted + growth);
}

void Credit::on_receive(int node, std::uint64_t cost) {
  Account& account = accounts_[node];
  lent_ -= lent_to(account);
  account.received += cost;
  lent_ += lent_to(account);
  queue_if_needy(node);
}

bool Credit::expect_reply(int node, std::uint64_t bytes) {
  Account& account = accounts_[node];
  if (account.replies != 0 && lent_ + account.replies + bytes > pool_ + in_transit_) return false;
  account.replies += bytes;
  lent_ += bytes;
  return true;
}

void Credit::on_reply(int node, std::uint64_t bytes) {
  bytes = std::min(bytes, accounts_[node].replies);
  accounts_[node].replies -= bytes;
  lent_ -= bytes;
}

void Credit::queue_if_needy(int node) {
  Account& account = accounts_[node];
  if (account.queued || account.wanted <= covered(account)) return;
  account.queued = true;
  needy_.push(node);
}

int Credit::grant() {
  while (!needy_.empty() && lent_ + kGrant <= pool_ + in_transit_) {
    const int node = needy_.pop();
    Account& account = accounts_[node];
    account.queued = false;
    // One sender gets no more than stays free. It queues again when its data arrives.
    const bool has_enough = lent_ + lent_to(account) >= pool_ + in_transit_;
    if (has_enough || account.wanted <= covered(account)) continue;
    lent_ -= lent_to(account);
    account.granted = std::min(account.wanted, covered(account) + kGrant);
    lent_ += lent_to(account);
    queue_if_needy(node);
    return node;
  }
  return -1;
}

}  // namespace landfall
