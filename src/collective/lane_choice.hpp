#pragma once

#include <algorithm>
#include <cstdint>

namespace landfall {

/// Deals an exchange's blocks to a node's lanes: evenly, and with few connections to each peer,
/// since each has its own acknowledgments and fills its own trains. See journal/all-cores.md.
///
/// Both ends of a pair choose alike, so that blocks and their replies meet on one connection.
class LaneChoice {
 public:
  /// With so few, a rank's own lane is best: it has the blocks in its core's cache.
  static constexpr int kFewPeers = 3;

  /// Less would only shorten the trains if it were spread.
  static constexpr std::uint64_t kLeastHeavy = 32 << 10;

  /// The node meets one peer in each of `rounds`, and has about `ranks` ranks.
  LaneChoice(int lanes, int rounds, int ranks)
      : lanes_(lanes), ranks_(ranks), split_(rounds % lanes), whole_(rounds - split_) {}

  /// For a rank that sends `to_peer` of its `to_all` bytes in that round. A peer that gets a lane's
  /// share or more, and far more than in an even exchange, is cut up over all lanes. Otherwise a
  /// checkpoint or a halo would leave most of them idle.
  int lane(int round, int local, std::uint64_t to_peer, std::uint64_t to_all) const {
    const bool is_heavy = to_peer >= kLeastHeavy &&
                          to_peer * std::max(lanes_, kFewPeers) >= to_all &&
                          2 * to_peer * (whole_ + split_) > 3 * to_all;
    return is_heavy && whole_ + split_ > kFewPeers ? (round + local) % lanes_ : lane(round, local);
  }

  /// A lane takes whole peers while all lanes can have one. The rest are cut up by `local` rank.
  int lane(int round, int local) const {
    if (whole_ + split_ <= kFewPeers) return local % lanes_;
    if (round < whole_ || split_ == 0) return round % lanes_;
    return ((round - whole_) * ranks_ + local % ranks_) * lanes_ / (split_ * ranks_);
  }

 private:
  int lanes_;
  int ranks_;
  int split_;
  int whole_;
};

}  // namespace landfall
