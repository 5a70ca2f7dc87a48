#include "launcher/restart/dead_links.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/format.hpp"

namespace landfall {
namespace {

std::map<std::uint64_t, int> index_by_incarnation(const Launchers& launchers) {
  std::map<std::uint64_t, int> indices;
  for (int index = 0; index < std::ssize(launchers); ++index)
    indices[launchers[index]->incarnation] = index;
  return indices;
}

/// For each launcher, the indices of those that it has a dead link with.
std::vector<std::set<int>> find_dead_links(const Launchers& launchers) {
  const auto indices = index_by_incarnation(launchers);
  std::vector<std::set<int>> dead(launchers.size());
  for (int one = 0; one < std::ssize(launchers); ++one) {
    const Status& status = *launchers[one];
    const auto add = [&](int other) {
      dead[one].insert(other);
      dead[other].insert(one);
    };
    for (const std::uint64_t each : status.unreachable) {
      if (indices.contains(each) && each != status.incarnation) add(indices.at(each));
    }
    for (int other = 0; status.role == Role::coordinator && other < std::ssize(launchers);
         ++other) {
      if (other != one && (misses(status, *launchers[other]) || misses(*launchers[other], status)))
        add(other);
    }
  }
  return dead;
}

}  // namespace

void drop_the_unconnected(Launchers& candidates) {
  std::vector<std::set<int>> dead = find_dead_links(candidates);
  std::map<int, int> processes;
  for (const Status* each : candidates) ++processes[each->launcher];
  auto left = std::ssize(candidates);
  auto followers = std::ranges::count(candidates, Role::follower, &Status::role);
  const auto is_follower = [&](int index) { return candidates[index]->role == Role::follower; };
  // First go those that have lost most of the links that they always probe. By the count alone, ten
  // followers with dead cables would make all coordinators go.
  const auto badness = [&](int index) {
    const auto count = std::ssize(dead[index]);
    const bool is_cut_off =
        is_follower(index)
            ? 2 * (count - std::ranges::count_if(dead[index], is_follower)) > left - followers
            : 2 * count > left - 1;
    return std::tuple(is_cut_off, count, processes[candidates[index]->launcher] > 1, index);
  };
  for (;; --left) {
    decltype(badness(0)) most{false, 0, false, -1};
    for (int index = 0; index < std::ssize(candidates); ++index) {
      if (!dead[index].empty()) most = std::max(most, badness(index));
    }
    const int worst = std::get<3>(most);
    if (worst < 0) break;
    for (const int other : std::exchange(dead[worst], {})) dead[other].erase(worst);
    --processes[candidates[worst]->launcher];
    if (is_follower(worst)) --followers;
    candidates[worst] = nullptr;
  }
  std::erase(candidates, nullptr);
}

std::string describe_data_network(const Launchers& idle) {
  const auto indices = index_by_incarnation(idle);
  std::set<int> most;
  int worst = 0;
  for (const Status* asker : idle) {
    std::set<int> unreached;
    for (const std::uint64_t each : asker->unreachable) {
      if (indices.contains(each)) unreached.insert(idle[indices.at(each)]->launcher);
    }
    if (unreached.size() <= most.size()) continue;
    most = std::move(unreached);
    worst = asker->launcher;
  }
  if (most.empty()) return "";
  return fmt::format("launcher {} did not reach {} over UDP on the data network", worst,
                     name_all("launcher", {most.begin(), most.end()}));
}

std::string describe_absence(const std::vector<int>& missing, const Launchers& idle,
                             std::vector<Member> known) {
  for (const Status* each : idle) known.push_back({each->launcher, each->incarnation});
  for (const Member& absent : known) {
    if (!std::ranges::binary_search(missing, absent.launcher)) continue;
    const auto found = std::ranges::find(idle, absent.incarnation, &Status::incarnation);
    Status unheard;
    unheard.incarnation = absent.incarnation;
    const Status& status = found != idle.end() ? **found : unheard;
    const auto deaf =
        std::ranges::find_if(idle, [&](const Status* each) { return misses(*each, status); });
    const auto hears_it = [&](const Status* each) { return each->hears(absent.incarnation); };
    if (deaf != idle.end() && std::ranges::any_of(idle, hears_it))
      return fmt::format("launcher {} did not hear launcher {}", (*deaf)->launcher,
                         absent.launcher);
  }
  return name_all("launcher", missing) + " did not come back";
}

Launchers list_unproven(const AttemptPlan& plan, const Launchers& idle) {
  if (plan.is_first || plan.is_trial) return {};
  const std::uint64_t last_tag = std::ranges::max(idle, {}, [](const Status* each) {
                                   return each->history.ballot;
                                 })->history.tag;
  std::set<std::uint64_t> members;
  for (const Member& each : plan.members) members.insert(each.incarnation);
  Launchers followers;
  std::set<std::uint64_t> last_members;
  std::set<std::uint64_t> unreached;
  bool saw_silence = false;
  for (const Status* each : idle) {
    if (members.contains(each->incarnation) && each->role != Role::coordinator)
      followers.push_back(each);
    if (each->history.tag != last_tag) continue;
    last_members.insert(each->incarnation);
    unreached.insert(each->unreachable.begin(), each->unreachable.end());
    saw_silence |= each->history.saw_silence;
  }
  const auto is_left_out = [&](std::uint64_t each) {
    return last_members.contains(each) && !members.contains(each);
  };
  if (!saw_silence || last_members.size() < members.size() ||
      std::ranges::any_of(unreached, is_left_out))
    std::erase_if(followers, [&](const Status* each) { return each->history.tag == last_tag; });
  return followers;
}

}  // namespace landfall
