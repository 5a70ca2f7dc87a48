#include "transport/udp/credit.hpp"

namespace landfall {

void Credit::on_demand(Account& account, std::uint64_t total) {
  if (total <= account.wanted) return;
  if (!std::exchange(account.is_sender, true)) {
    ++senders_;
    standing_ += account.standing;
  }
  if (account.has_all() && total > account.received) {
    ++active_senders_;
    account.began = account.received;
  }
  account.wanted = total;
  queue_if_needy(account);
}

void Credit::on_short_demand(Account& account, std::uint32_t total) {
  const auto growth = static_cast<std::int32_t>(total - static_cast<std::uint32_t>(account.wanted));
  if (growth > 0) on_demand(account, account.wanted + growth);
}

void Credit::on_receive(Account& account, std::uint64_t cost) {
  lent_ -= account.lent();
  const bool had_all = account.has_all();
  account.received += cost;
  if (!had_all && account.has_all()) --active_senders_;
  // A header has 32 bits of this, so it must not stand still while standing credit is used.
  account.granted = std::max(account.granted, account.received);
  lent_ += account.lent();
  queue_if_needy(account);
}

void Credit::review(Account& account) {
  if (!account.is_sender) return;
  const std::uint64_t all = is_of_rank_ ? limit_ - std::min(limit_ / 2, kAmpleFlight) : limit_ / 2;
  std::uint64_t share = std::min(all / senders_, kMostStanding);
  // Less is only good for small puts, and the pool makes better use of it.
  if (share < (is_of_rank_ ? kBlockCost : kTrainCost)) share /= 4;
  if (share == account.standing) return;
  const std::uint64_t was_lent = account.lent();
  standing_ -= account.standing;
  lent_ -= was_lent;
  // A peer that has not yet heard of its smaller share still has the larger.
  const std::uint64_t free = std::min(all - std::min(all, standing_),
                                      limit_ - std::min(limit_, standing_ + lent_ + was_lent));
  account.standing = std::min(share, std::max(account.standing, free));
  standing_ += account.standing;
  lent_ += account.lent();
  queue_if_needy(account);
}

bool Credit::has_news_for(const Account& account) const {
  const std::uint64_t covered = account.covered();
  if (account.wanted <= account.told || covered <= account.told) return false;
  const std::uint64_t gain = covered - account.told;
  return (covered >= account.wanted || gain >= least_grant() * 3 / 4) &&
         account.received + std::max(gain, kTrainCost) >= account.told;
}

bool Credit::expect_reply(Account& account, std::uint64_t bytes) {
  if (account.replies != 0 && lent_ + account.replies + bytes > pool()) return false;
  account.replies += bytes;
  replies_ += bytes;
  lent_ += bytes;
  return true;
}

void Credit::on_reply(Account& account, std::uint64_t bytes) {
  bytes = std::min(bytes, account.replies);
  account.replies -= bytes;
  replies_ -= bytes;
  lent_ -= bytes;
}

void Credit::queue_if_needy(Account& account) {
  if (account.wanted > account.covered() && !std::exchange(account.is_queued, true))
    needy_.push(&account);
}

void Credit::trade(Account& account, std::uint64_t cost) {
  if (trades_ == Trades::stopped || lent_ + cost > pool() || account.lent() >= kMostTraded) return;
  extend(account, cost);
  trades_ = Trades::made;
}

bool Credit::stop_trades() {
  if (trades_ != Trades::made) return false;
  trades_ = Trades::stopped;
  return true;
}

Credit::Account* Credit::grant() {
  if (needy_.empty()) return nullptr;
  const std::uint64_t most = std::max(pool() * kGrantedEighths / 8, least_grant());
  const std::uint64_t size =
      least_grant() * std::clamp<std::uint64_t>(most / 4 / kTrainCost, 1, kMostTrainsPerGrant);
  while (!needy_.empty() && lent_ + size <= most) {
    Account& account = *needy_.pop();
    account.is_queued = false;
    // One sender gets no more than stays free. It queues again when its data arrives.
    if (lent_ + account.lent() >= pool() || account.wanted <= account.covered()) continue;
    extend(account, size);
    queue_if_needy(account);
    overdrawn_ = nullptr;
    trades_ = Trades::none;
    return &account;
  }
  return nullptr;
}

Credit::Account* Credit::overdraw(bool is_stalled) {
  const bool has_come = overdrawn_ != nullptr && overdrawn_->received >= overdrawn_to_;
  if (lent_ != replies_ && !has_come && !is_stalled) return nullptr;
  for (std::size_t left = needy_.size(); left > 0; --left) {
    Account& account = *needy_.pop();
    account.is_queued = false;
    const bool is_next = account.lent() == 0 && account.wanted > account.covered();
    if (is_next) extend(account, least_grant());
    queue_if_needy(account);
    if (!is_next) continue;
    overdrawn_ = &account;
    trades_ = Trades::stopped;
    overdrawn_to_ = account.granted;
    return &account;
  }
  return nullptr;
}

void Credit::extend(Account& account, std::uint64_t cost) {
  lent_ -= account.lent();
  account.granted = std::min(account.wanted, account.covered() + cost);
  lent_ += account.lent();
}

}  // namespace landfall
