#pragma once

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>
#include <set>
#include <vector>

#include "checkpoint/keepers.hpp"

// Who is connected with whom. A few launchers, the coordinators, are connected with all others.
// The rest, the followers, are connected only with those. journal/coordinators.md says why.

namespace landfall {

/// A coordinator's handshakes come all at once. For each launcher it is allowed this long.
inline constexpr std::chrono::milliseconds kHandshakeShare{40};

/// One launcher process. Twins share a --node-rank, and differ in their incarnations.
struct LauncherId {
  int launcher = 0;
  std::uint64_t incarnation = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const LauncherId&) const = default;
};

/// The entries of one --node-rank in a map by LauncherId.
auto entries_of(auto& map, int launcher) {
  struct Entries {
    decltype(map.begin()) first, last;
    auto begin() const { return first; }
    auto end() const { return last; }
    bool empty() const { return first == last; }
  };
  return Entries{map.lower_bound({launcher, 0}), map.lower_bound({launcher + 1, 0})};
}

/// A role decides only who does the work. No vote depends on it, so launchers may disagree on it.
enum class Role {
  follower,
  /// It hears no coordinator, searches for others, and plans for those that it finds.
  stand_in,
  /// It has one of the standing ranks, or runs node 0 in the newest plan.
  coordinator,
};

/// Whom a launcher wants to hear.
struct Wanted {
  bool is_all = false;
  std::set<int> urgent;    ///< It depends on these, and so calls them again at once after a cut.
  std::set<int> sought{};  ///< These are called only while no urgent call is getting through.
};

/// The order in which launchers take on a coordinator's work. It cuts the ranks into blocks of
/// about one size, and takes the first of each, then the second, so that the loss of a rack leaves
/// most in place.
class Succession {
 public:
  /// The first `places` launchers begin the job. No two of them that hold the same piece by default
  /// are both standing, if that can be avoided.
  Succession(int launchers, int standing, int places = 0) : launchers_(launchers) {
    const auto is_unfit = [&](int launcher) {
      return std::ranges::any_of(firsts_, [&](int first) {
        const int distance = std::min(launcher - first, places - (launcher - first));
        return launcher <= first || (launcher < places && distance == keeper_distance(places));
      });
    };
    for (int block = 0; block < standing; ++block) {
      const int even = block * launchers / standing;
      const auto choices = {even, even - 1, even + 1, even + 2};
      const auto* const fit = std::ranges::find_if_not(choices, is_unfit);
      const bool has_room = fit != choices.end() && *fit < (block + 1) * launchers / standing;
      firsts_.push_back(has_room ? *fit : even);
    }
  }

  int launchers() const { return launchers_; }
  /// How many are always coordinators. They have the first turns.
  int standing() const { return static_cast<int>(firsts_.size()); }
  bool is_standing(int launcher) const { return turn_of(launcher) < standing(); }
  int turn_of(int launcher) const {
    const auto first = std::ranges::upper_bound(firsts_, launcher) - 1;
    return (launcher - *first) * standing() + static_cast<int>(first - firsts_.begin());
  }
  /// Every launcher has a turn below this.
  int turns() const { return launchers_ + 3 * standing(); }
  int launcher_at(int turn) const {
    return (firsts_[turn % standing()] + turn / standing()) % launchers_;
  }

 private:
  int launchers_;
  std::vector<int> firsts_;  ///< By block.
};

}  // namespace landfall
