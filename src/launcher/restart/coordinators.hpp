#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <set>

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

/// The order in which launchers take on a coordinator's work. It cuts the ranks into equal blocks,
/// and takes the first of each, then the second, so that the loss of a rack leaves most in place.
class Succession {
 public:
  Succession(int launchers, int standing) : launchers_(launchers), standing_(standing) {}

  int launchers() const { return launchers_; }
  /// How many are always coordinators. They have the first turns.
  int standing() const { return standing_; }
  bool is_standing(int launcher) const { return turn_of(launcher) < standing_; }
  int turn_of(int launcher) const {
    const int block = ((launcher + 1) * standing_ - 1) / launchers_;
    return (launcher - launcher_at(block)) * standing_ + block;
  }
  /// Every launcher has a turn below this.
  int turns() const { return launchers_ + standing_; }
  int launcher_at(int turn) const {
    return (turn % standing_ * launchers_ / standing_ + turn / standing_) % launchers_;
  }

 private:
  int launchers_;
  int standing_;
};

}  // namespace landfall
