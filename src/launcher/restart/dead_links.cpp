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

/// Chooses an end of each dead link to leave out.
class Selection {
 public:
  explicit Selection(const Launchers& candidates)
      : candidates_(candidates), dead_(find_dead_links(candidates)), kept_(candidates) {
    for (const auto& each : dead_) dead_counts_.push_back(static_cast<int>(each.size()));
  }

  Launchers kept() const { return without({}); }

  /// Either the worst launcher goes, or all that it has a dead link with. A failed search leaves
  /// all in place.
  bool search(const Sufficiency& suffices) {
    const auto [is_cut_off, count, has_twin, worst] = find_worst();
    if (worst < 0) return true;
    if (search_without({worst}, suffices)) return true;
    // Such a follower's cable is dead, and so are the links that it has not probed.
    if (is_cut_off && is_follower(worst)) return false;
    if (++reversals_ > kMostReversals) return false;
    std::vector<int> others;
    std::ranges::copy_if(dead_[worst], std::back_inserter(others),
                         [&](int other) { return kept_[other] != nullptr; });
    return search_without(others, suffices);
  }

 private:
  /// The choices double with each spare. This many try them all for up to seven spares.
  static constexpr int kMostReversals = 256;

  using Badness = std::tuple<bool, int, bool, int>;

  bool is_follower(int index) const { return candidates_[index]->role == Role::follower; }

  Launchers without(const std::vector<int>& indices) const {
    Launchers rest = kept_;
    for (const int index : indices) rest[index] = nullptr;
    std::erase(rest, nullptr);
    return rest;
  }

  bool search_without(const std::vector<int>& indices, const Sufficiency& suffices) {
    if (!suffices(without(indices))) return false;
    set_kept(indices, false);
    if (search(suffices)) return true;
    set_kept(indices, true);
    return false;
  }

  void set_kept(const std::vector<int>& indices, bool is_kept) {
    for (const int index : indices) {
      kept_[index] = is_kept ? candidates_[index] : nullptr;
      for (const int other : dead_[index]) dead_counts_[other] += is_kept ? 1 : -1;
    }
  }

  /// First go those that have lost most of the links that they always probe. By the count alone,
  /// ten followers with dead cables would make all coordinators go.
  Badness find_worst() const {
    const Launchers left = kept();
    const auto followers = std::ranges::count(left, Role::follower, &Status::role);
    std::map<int, int> processes;
    for (const Status* each : left) ++processes[each->launcher];
    const auto is_guide = [&](int index) { return kept_[index] != nullptr && !is_follower(index); };
    Badness most{false, 0, false, -1};
    for (int index = 0; index < std::ssize(kept_); ++index) {
      const int count = dead_counts_[index];
      if (kept_[index] == nullptr || count == 0) continue;
      const bool is_cut_off =
          is_follower(index)
              ? 2 * std::ranges::count_if(dead_[index], is_guide) > std::ssize(left) - followers
              : count > (std::ssize(left) - 1) / 2;
      most =
          std::max(most, Badness(is_cut_off, count, processes[kept_[index]->launcher] > 1, index));
    }
    return most;
  }

  Launchers candidates_;
  std::vector<std::set<int>> dead_;
  Launchers kept_;                ///< Null for those that are left out.
  std::vector<int> dead_counts_;  ///< Of the links with those that are kept.
  int reversals_ = 0;
};

/// Whether the other coordinators, which probe every launcher, all fail to reach this one.
bool has_dead_cable(const Status& status, const Launchers& idle) {
  bool is_probed = false;
  for (const Status* each : idle) {
    if (each == &status || each->role != Role::coordinator) continue;
    if (std::ranges::count(each->unreachable, status.incarnation) == 0) return false;
    is_probed = true;
  }
  return is_probed;
}

}  // namespace

std::string name_launchers(const Launchers& statuses) {
  std::vector<int> launchers(statuses.size());
  std::ranges::transform(statuses, launchers.begin(), &Status::launcher);
  std::ranges::sort(launchers);
  return name_all("launcher", launchers);
}

void drop_the_unconnected(Launchers& candidates, const Sufficiency& suffices) {
  Selection selection(candidates);
  if (!suffices || !selection.search(suffices))
    selection.search([](const Launchers&) { return true; });
  candidates = selection.kept();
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
  std::map<int, std::set<int>> unheard_by;
  for (const Member& absent : known) {
    if (!std::ranges::binary_search(missing, absent.launcher)) continue;
    const auto found = std::ranges::find(idle, absent.incarnation, &Status::incarnation);
    Status unheard;
    unheard.incarnation = absent.incarnation;
    const Status& status = found != idle.end() ? **found : unheard;
    const auto deaf =
        std::ranges::find_if(idle, [&](const Status* each) { return misses(*each, status); });
    const auto hears_it = [&](const Status* each) { return each->hears(absent.incarnation); };
    if (deaf != idle.end() && std::ranges::any_of(idle, hears_it)) {
      unheard_by[(*deaf)->launcher].insert(absent.launcher);
    } else if (found != idle.end()) {
      const auto mute =
          std::ranges::find_if(idle, [&](const Status* each) { return misses(status, *each); });
      if (mute != idle.end()) unheard_by[absent.launcher].insert((*mute)->launcher);
    }
  }
  if (unheard_by.empty()) return name_all("launcher", missing) + " did not come back";
  std::string text;
  for (const auto& [deaf, others] : unheard_by) {
    text += fmt::format("{}launcher {} did not hear {}", text.empty() ? "" : ", and ", deaf,
                        name_all("launcher", {others.begin(), others.end()}));
  }
  return text;
}

Launchers list_unproven(const AttemptPlan& plan, const Launchers& idle) {
  if (plan.is_first || plan.is_trial) return {};
  const std::uint64_t last_tag = std::ranges::max(idle, {}, [](const Status* each) {
                                   return each->history.ballot;
                                 })->history.tag;
  std::set<std::uint64_t> members;
  for (const Member& each : plan.members) members.insert(each.incarnation);
  Launchers followers;
  std::size_t last_members = 0;
  bool saw_silence = false;
  for (const Status* each : idle) {
    if (members.contains(each->incarnation) && each->role != Role::coordinator)
      followers.push_back(each);
    if (each->history.tag != last_tag) continue;
    if (members.contains(each->incarnation) || !has_dead_cable(*each, idle)) ++last_members;
    saw_silence |= each->history.saw_silence;
  }
  // A lost machine or cable explains a silence. One dead link does not, since the survey that has
  // found it may be about to find another.
  if (!saw_silence || last_members < members.size())
    std::erase_if(followers, [&](const Status* each) { return each->history.tag == last_tag; });
  return followers;
}

}  // namespace landfall
