#pragma once

#include <functional>

#include "vote/recursive_k.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// One node's count of one vote, by recursive k-ing. Every node adds the same parts in the same
/// order, so all get the same sum, to the bit.
class Tally {
 public:
  using Send = std::function<void(int position, Bytes message)>;

  /// `own` is the sum of this node's members.
  Tally(std::span<const Round> rounds, VoteMessage own) : rounds_(rounds), sum_(std::move(own)) {}

  /// Goes as far as it can. `inbox` has all that came for the step, oldest first. True once done.
  bool advance(std::span<const VoteMessage> inbox, const Send& send);
  bool is_done() const { return rounds_.empty(); }
  const VoteMessage& sum() const { return sum_; }

 private:
  bool finish_round(std::span<const VoteMessage> inbox);

  std::span<const Round> rounds_;  ///< Those that are left.
  VoteMessage sum_;
  std::optional<std::size_t> early_;  ///< How much of the inbox came before this round began.
  std::size_t seen_ = 0;
};

/// The first round that lacks messages, and a bit for each of its parts that has sent none.
struct Awaited {
  std::size_t round = 0;
  std::uint64_t parts = 0;
};
Awaited find_awaited(std::span<const Round> rounds, std::span<const VoteMessage> inbox);

}  // namespace landfall
