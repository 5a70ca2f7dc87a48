#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

// Who may agree on a restart. A --node-rank cannot vote, since two launchers may have the same.
//
// A plan's members and lenders must hold enough votes of the newest roll. So they share a vote with
// the attempt before, and a vote is in one attempt at a time. journal/votes.md has the argument,
// and tests/restart/model_of_votes.py checks it.

namespace landfall {

/// A launcher's vote in one run. It passes to a successor that can prove its holder dead.
struct Vote {
  std::uint64_t run = 0;
  std::uint64_t id = 0;  ///< The incarnation that first held it.
  // The highest ballots that any of its holders has accepted, and has started or lent it to.
  std::uint32_t accepted = 0;
  std::uint32_t started = 0;
  // The last attempt that a holder was a member of, or 0 if no restart may follow it.
  std::uint32_t ran = 0;
  int restarts = 0;
  int forgiven = 0;                     ///< As in Headway.
  int places = 0;                       ///< Of that attempt.
  std::array<std::uint32_t, 2> roll{};  ///< The newest version that it knew.
  std::uint64_t proxy = 0;  ///< The incarnation that may cast it too, as in Status::proxies.

  bool operator==(const Vote&) const = default;
};

/// A vote on a disk that has failed lags by fewer ballots than this.
inline constexpr std::uint32_t kUnrecordedBallots = 1000;

/// The ids of votes, by launcher.
using Voters = std::map<int, std::uint64_t>;

/// The same for those that are cast, where twins may each have one.
using CastVotes = std::set<std::pair<int, std::uint64_t>>;

struct Electorate {
  Voters voters;
  int needed = 0;

  bool operator==(const Electorate&) const = default;
};

/// Only the launcher of node 0 changes it, while its attempt runs.
struct Roll {
  std::uint32_t ballot = 0;  ///< Of the attempt that made it.
  std::uint32_t change = 0;  ///< Within that attempt.
  /// A plan must satisfy each. There are several while the voters change, and the last is the aim.
  std::vector<Electorate> electorates;

  auto version() const { return std::array{ballot, change}; }
};

/// It needs all members of the first plan, since some of them may have gone on to a rival one.
Roll first_roll(const Voters& members);

/// A launcher as the one that keeps the roll sees it.
struct Candidacy {
  /// Of an even number of candidates, one of the lowest standing gets no vote.
  enum class Standing { absent, spare, member };

  int launcher = 0;
  std::uint64_t id = 0;
  Standing standing = Standing::absent;
};

/// A majority of an odd number of voters. An absent launcher keeps the vote that `roll` gives it.
Electorate elect(const Roll& roll, std::vector<Candidacy> candidates);

/// The next step from `roll` towards `aim` in the attempt of `ballot`, if one is due. The first
/// step only adds to what a plan needs. The second drops the old voters, and so must wait until
/// `all_members_have_it`.
std::optional<Roll> amend(const Roll& roll, const Electorate& aim, std::uint32_t ballot,
                          bool all_members_have_it);

/// The launchers whose votes are missing where `cast` falls short. Empty if it is enough.
std::vector<int> missing_votes(const Roll& roll, const CastVotes& cast);

/// Whether any electorate has this vote.
bool is_on(const Roll& roll, int launcher, std::uint64_t id);

/// Stands in `cast` for whichever vote its launcher has on the roll.
inline constexpr std::uint64_t kAnyVote = 0;

}  // namespace landfall
