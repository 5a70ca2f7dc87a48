#pragma once

#include "base/queue.hpp"
#include "transport/udp/tuning.hpp"

namespace landfall {

/// Shares among its senders what may be on its way to one socket. Each may have its standing credit
/// in flight without asking, and the rest is granted in whole trains, in turn, to those that want
/// more. All totals only grow, so credit outlives a step.
class Credit {
 public:
  struct Account {
    int peer = 0;
    std::uint64_t standing = 0;  ///< As the peer was last told.
    std::uint64_t told = 0;      ///< What covered() was then.
    std::uint64_t wanted = 0;
    std::uint64_t granted = 0;
    std::uint64_t received = 0;
    std::uint64_t began = 0;  ///< What `received` was when has_all() last held.
    std::uint64_t replies = 0;
    bool is_sender = false;
    bool is_queued = false;

    std::uint64_t covered() const { return std::max(granted, received + standing); }
    std::uint64_t lent() const { return covered() - received - standing; }
    /// Whether everything that the sender has announced is here.
    bool has_all() const { return received >= wanted; }
  };

  /// Both ends know `first_standing`, which every peer has until it is told more.
  /// However small the limit, it lends `least_pool`. A socket that `is_of_rank` has more standing
  /// credit, since each peer has a few blocks for it in a step, and no data to carry a grant.
  Credit(std::uint64_t limit, std::uint64_t first_standing, std::uint64_t least_pool = kTrainCost,
         bool is_of_rank = false)
      : limit_(limit),
        first_standing_(first_standing),
        least_pool_(least_pool),
        is_of_rank_(is_of_rank) {}

  Account account_for(int peer) const { return {peer, first_standing_, first_standing_}; }
  void set_limit(std::uint64_t bytes) { limit_ = bytes; }
  /// All that senders have been allowed, beyond their first standing credit.
  std::uint64_t promised() const { return standing_ + lent_; }

  /// How many peers have ever announced data, and how many have more to come.
  int senders() const { return static_cast<int>(senders_); }
  int active_senders() const { return active_senders_; }

  /// A train, unless the pool is smaller.
  std::uint64_t least_grant() const { return std::min(pool(), kTrainCost); }

  void on_demand(Account& account, std::uint64_t total);
  /// For the low bits that a fresh datagram carries.
  void on_short_demand(Account& account, std::uint32_t total);
  void on_receive(Account& account, std::uint64_t cost);
  /// Brings the standing credit up to date, before the peer is told.
  void review(Account& account);
  /// Whether telling the peer would let it send a train, and at least double what it has left. Less
  /// than a train may be of no use to it, and then no data comes to prompt that news later.
  bool has_news_for(const Account& account) const;

  /// Makes room for a reply before its request is sent. False if the request must wait.
  bool expect_reply(Account& account, std::uint64_t bytes);
  void on_reply(Account& account, std::uint64_t bytes);

  /// Data for the peer brings it the credit for as large a reply, if it wants that.
  void trade(Account& account, std::uint64_t cost);
  /// Until the next grant from the pool. False if none has been made since the last.
  bool stop_trades();
  /// Makes one grant. Null if there is no need or no room.
  Account* grant();
  /// Grants one train beyond the pool, to the first in turn that holds nothing: if only replies
  /// fill the pool, if the last such train has come, or if the pool `is_stalled`. Otherwise null.
  Account* overdraw(bool is_stalled);
  /// Those that wait for a grant.
  Queue<Account*>& needy() { return needy_; }

 private:
  std::uint64_t pool() const { return std::max(limit_ - std::min(limit_, standing_), least_pool_); }
  void extend(Account& account, std::uint64_t cost);
  void queue_if_needy(Account& account);

  std::uint64_t limit_;
  std::uint64_t first_standing_;
  std::uint64_t least_pool_;
  bool is_of_rank_;
  std::uint64_t standing_ = 0;  ///< Of all senders.
  std::uint64_t senders_ = 0;
  int active_senders_ = 0;
  std::uint64_t lent_ = 0;
  std::uint64_t replies_ = 0;  ///< Their part of that.
  Queue<Account*> needy_;
  enum class Trades : std::uint8_t { none, made, stopped } trades_ = Trades::none;
  const Account* overdrawn_ = nullptr;  ///< Who had the last grant, if that was beyond the pool,
  std::uint64_t overdrawn_to_ = 0;      ///< and up to which total.
};

}  // namespace landfall
