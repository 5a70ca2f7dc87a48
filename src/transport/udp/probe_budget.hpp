#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace landfall {

/// What depends on an answer. Only a wait for one of the last two ends a job.
enum class Stake {
  farewell,     ///< Nothing, unless this rank learns that a call waits for it.
  spent_vote,   ///< Nothing, unless the peer's node says that it has long missed a vote.
  missed_vote,  ///< Its node may be missing this one. See Inquiries.
  needed,
};

/// Bounds the probes of one socket, however many of its connections wait. A thousand that all
/// probed would make the very silence that they look for. See journal/shared-links.md.
class ProbeBudget {
 public:
  /// Each answer pays for another small probe.
  bool take_small(Time now) {
    if (paid_until_ > now + kBurst * kPeriod) return false;
    paid_until_ = std::max(paid_until_, now) + kPeriod;
    return true;
  }

  /// Full probes go to two peers at a time, on different nodes, so that a paused one hides no dead
  /// link. A peer keeps its turn until it answers, or misses its next probe, which is due at
  /// `next`. No wait holds up one with a higher stake, whose silence would not count meanwhile.
  bool take_full(int peer, int node, Time now, Time next, Stake stake = Stake::needed) {
    if (stake == Stake::missed_vote) stake = Stake::needed;
    const auto is_taken = [&](const Turn& each) { return each.until > now; };
    auto* turn = std::ranges::find_if(
        turns_, [&](const Turn& each) { return is_taken(each) && each.peer == peer; });
    if (turn == turns_.end()) {
      int rivals = 0;
      for (const Turn& each : turns_) {
        if (!is_taken(each) || each.stake < stake) continue;
        if (each.node == node || ++rivals == 2) return false;
      }
      turn = std::ranges::find_if_not(turns_, is_taken);
      if (turn == turns_.end()) turn = std::ranges::min_element(turns_, {}, &Turn::stake);
    }
    *turn = {peer, node, next + kPeriod, stake};
    return true;
  }

  /// The socket's timers run at `now`, and were `due` earlier. A turn that has run out since is
  /// kept for this pass, since its peer has had no chance to use it, and would lose its silence.
  void on_poll(Time due, Time now) {
    for (Turn& turn : turns_) {
      if (turn.until > due) turn.until = std::max(turn.until, now + Duration{1});
    }
  }

  /// In an overloaded job, only so many of the full probes that have their turn go out.
  bool take_in_overload(Time now) {
    if (now < next_in_overload_) return false;
    next_in_overload_ = now + kPeriodInOverload;
    return true;
  }

  void on_answer(int peer, bool is_full) {
    paid_until_ -= paid_until_ > Time{} ? kPeriod : Duration{};
    if (!is_full) return;
    for (Turn& turn : turns_) {
      if (turn.peer == peer) turn.until = {};
    }
  }

 private:
  static constexpr int kBurst = 32;
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);
  static constexpr Duration kPeriodInOverload = std::chrono::seconds(2);

  struct Turn {
    int peer = -1;
    int node = -1;
    Time until;
    Stake stake = Stake::needed;
  };

  Time paid_until_;
  Time next_in_overload_;
  /// A spent wait keeps its turn if it can: its peer may yet say that it misses the vote.
  std::array<Turn, 4> turns_;
};

}  // namespace landfall
