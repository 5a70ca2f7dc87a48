#include "launcher/restart/roll.hpp"

#include <algorithm>
#include <set>

namespace landfall {

Roll first_roll(const Voters& members) {
  return {.change = 1, .electorates = {{members, static_cast<int>(members.size())}}};
}

Electorate elect(const Roll& roll, std::vector<Candidacy> candidates) {
  const Voters& present_voters = roll.electorates.back().voters;
  for (Candidacy& each : candidates) {
    if (each.standing == Candidacy::Standing::absent && present_voters.contains(each.launcher))
      each.id = present_voters.at(each.launcher);
  }
  std::erase_if(candidates, [](const Candidacy& each) { return each.id == 0; });
  // An even number would need one more vote, and outlive no more losses.
  if (candidates.size() % 2 == 0)
    candidates.erase(std::ranges::min_element(candidates, {}, &Candidacy::standing));
  Electorate electorate{{}, static_cast<int>(candidates.size() / 2 + 1)};
  for (const Candidacy& each : candidates) electorate.voters[each.launcher] = each.id;
  return electorate;
}

std::optional<Roll> amend(const Roll& roll, const Electorate& aim, std::uint32_t ballot,
                          bool all_members_have_it) {
  if (roll.ballot > ballot || roll.electorates == std::vector{aim}) return std::nullopt;
  const bool is_own = roll.ballot == ballot;
  if (is_own && !all_members_have_it) return std::nullopt;
  Roll next{ballot, is_own ? roll.change + 1 : 1, roll.electorates};
  if (is_own && roll.electorates.size() > 1) {
    next.electorates = {roll.electorates.back()};
  } else {
    std::erase(next.electorates, aim);
    next.electorates.push_back(aim);
  }
  return next;
}

std::vector<int> missing_votes(const Roll& roll, const CastVotes& cast) {
  std::set<int> missing;
  for (const auto& [voters, needed] : roll.electorates) {
    std::vector<int> uncast;
    for (const auto& [launcher, id] : voters) {
      if (!cast.contains({launcher, id}) && !cast.contains({launcher, kAnyVote}))
        uncast.push_back(launcher);
    }
    if (std::ssize(voters) - std::ssize(uncast) < needed)
      missing.insert(uncast.begin(), uncast.end());
  }
  return {missing.begin(), missing.end()};
}

bool is_on(const Roll& roll, int launcher, std::uint64_t id) {
  return std::ranges::any_of(roll.electorates, [&](const Electorate& each) {
    return each.voters.contains(launcher) && each.voters.at(launcher) == id;
  });
}

}  // namespace landfall
