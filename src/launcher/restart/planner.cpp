#include "launcher/restart/planner.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <functional>
#include <set>
#include <tuple>

#include "base/format.hpp"
#include "base/hash.hpp"
#include "launcher/restart/dead_links.hpp"

namespace landfall {
namespace {

std::vector<const History*> list_histories(const Launchers& idle) {
  std::vector<const History*> histories;
  for (const Status* each : idle) {
    histories.push_back(&each->history);
    for (const History& inherited : each->inherited_histories) histories.push_back(&inherited);
  }
  return histories;
}

const History& latest_history(const Launchers& idle) {
  return *std::ranges::max(list_histories(idle), {}, &History::ballot);
}

const Holding* holding_of(const Status& status, const Checkpoint& base) {
  const auto found = std::ranges::find(status.holdings, base.origin(), &Holding::origin);
  return found == status.holdings.end() ? nullptr : &*found;
}

std::vector<int> unmarked(const std::vector<bool>& marks) {
  std::vector<int> rest;
  for (int index = 0; index < std::ssize(marks); ++index) {
    if (!marks[index]) rest.push_back(index);
  }
  return rest;
}

std::vector<int> lost_places(const Launchers& holders, const Checkpoint& base, int places) {
  if (!base.exists()) return {};
  std::vector<bool> held(places - base.shortfall);
  for (const Status* each : holders) {
    const Holding* holding = holding_of(*each, base);
    if (holding == nullptr) continue;
    for (const int place : holding->places) held.at(place) = true;
  }
  return unmarked(held);
}

void drop_later_twins(Launchers& candidates) {
  std::set<int> seen;
  std::erase_if(candidates,
                [&](const Status* each) { return !seen.insert(each->launcher).second; });
}

/// The holders of a checkpoint and of its copies may be more than a plan has places, and some may
/// be twins. So one holder of each piece goes first, and the rarest piece chooses first.
void put_holders_first(Launchers& candidates, const Checkpoint& base) {
  std::map<int, Launchers> holders;
  for (const Status* each : candidates) {
    const Holding* holding = holding_of(*each, base);
    if (holding == nullptr) continue;
    for (const int place : holding->places) holders[place].push_back(each);
  }
  std::set<const Status*> needed;
  while (!holders.empty()) {
    const auto rarest =
        std::ranges::min_element(holders, {}, [](const auto& each) { return each.second.size(); });
    if (rarest->second.empty()) return;
    const Status* taken = rarest->second.front();
    needed.insert(taken);
    for (const int place : holding_of(*taken, base)->places) holders.erase(place);
    for (auto& [place, rest] : holders)
      std::erase_if(rest, [&](const Status* each) { return each->launcher == taken->launcher; });
  }
  std::stable_partition(candidates.begin(), candidates.end(),
                        [&](const Status* each) { return needed.contains(each); });
}

/// Each goes where its own pieces belong if it can, or else where it was.
Launchers assign_places(Launchers chosen, const Checkpoint& base) {
  Launchers by_place(chosen.size());
  const auto seat = [&](const std::function<int(const Status&)>& wish) {
    std::erase_if(chosen, [&](const Status* each) {
      const int place = wish(*each);
      if (place < 0 || place >= std::ssize(by_place) || by_place[place] != nullptr) return false;
      by_place[place] = each;
      return true;
    });
  };
  seat([&](const Status& each) {
    const Holding* holding = holding_of(each, base);
    return holding != nullptr ? holding->own_place : -1;
  });
  seat([](const Status& each) { return each.history.place; });
  seat([](const Status& each) { return each.launcher; });
  seat([&](const Status&) { return std::ranges::find(by_place, nullptr) - by_place.begin(); });
  return by_place;
}

std::string describe_changes(const std::vector<Member>& members,
                             const std::vector<Member>& previous, int places) {
  const auto list_new = [](const std::vector<Member>& all, const std::vector<Member>& known) {
    std::set<int> launchers;
    for (const Member& each : all) launchers.insert(each.launcher);
    for (const Member& each : known) launchers.erase(each.launcher);
    return name_all("launcher", {launchers.begin(), launchers.end()});
  };
  const std::string size = fmt::format("{} of {} nodes", members.size(), places);
  if (members.size() < previous.size())
    return fmt::format("; the job goes on with {}, without {}", size, list_new(previous, members));
  if (members.size() > previous.size() && !previous.empty())
    return fmt::format("; the job grows to {}, with {}", size, list_new(members, previous));
  std::string text = std::ssize(members) < places ? "; the job goes on with " + size : "";
  for (std::size_t place = 0; place < previous.size(); ++place) {
    const Member& now = members[place];
    if (now.launcher != previous[place].launcher) {
      text += fmt::format("; launcher {} replaces launcher {} as node {}", now.launcher,
                          previous[place].launcher, place);
    } else if (now.incarnation != previous[place].incarnation) {
      text += fmt::format("; launcher {} is back as node {}", now.launcher, place);
    }
  }
  return text;
}

Prospect obstacle(std::string text, std::optional<CheckpointId> lost = {}) {
  return {std::nullopt, std::move(text), lost};
}

bool is_in_touch(const Status& other, const Launchers& members) {
  return std::ranges::all_of(members, [&](const Status* member) {
    return member != &other && !misses(*member, other) && !misses(other, *member);
  });
}

/// What the idle launchers know together of the votes.
class Poll {
 public:
  Poll(const Launchers& idle, JobSize size)
      : may_have_pairs_(size.places - size.slack == 2),
        run_(std::ranges::max(idle, {}, &Status::run)->run),
        roll_(*std::ranges::max(idle, {},
                                [&](const Status* each) {
                                  return std::pair(each->run == run_, each->roll->version());
                                })
                   ->roll),
        known_ballot_(latest_history(idle).ballot),
        misses_an_attempt_(std::ranges::any_of(idle, [&](const Status* each) {
          return has_lost_an_attempt(*each) || each->newest_ballot > known_ballot_;
        })) {}

  std::uint64_t run() const { return run_; }
  const Roll& roll() const { return roll_; }

  /// A vote does not count if an earlier holder ran an attempt that none here knows of, since that
  /// may have confirmed a later checkpoint.
  bool counts(const Status& status) const {
    return is_on(roll_, status.launcher, status.vote_in(run_)) && !has_lost_an_attempt(status);
  }

  /// The others whose votes these members need, and who hear them all. The pieces of a checkpoint
  /// and the votes may be with more launchers than the job has nodes.
  Launchers find_lenders(const Launchers& members, const Launchers& idle) const {
    Launchers lenders;
    bool has_enough = missing_votes(roll_, cast(members, lenders, false)).empty();
    for (const Status* each : idle) {
      if (has_enough || !counts(*each) || !is_in_touch(*each, members)) continue;
      lenders.push_back(each);
      has_enough = missing_votes(roll_, cast(members, lenders, false)).empty();
    }
    for (const Status* each : idle) {
      if (lacks_witness(members, lenders) && each->known_ballot() == known_ballot_ &&
          !has_lost_an_attempt(*each) && is_in_touch(*each, members))
        lenders.push_back(each);
    }
    return lenders;
  }

  /// Why these launchers may not run an attempt, if they may not.
  std::optional<Prospect> objection(const Launchers& members, const Launchers& lenders,
                                    int spares) const {
    const std::vector<int> missing = missing_votes(roll_, cast(members, lenders, false));
    if (run_ != 0 && missing.empty()) {
      if (!lacks_witness(members, lenders)) return std::nullopt;
      return obstacle("no launcher of the last attempt reached those that could run the next");
    }
    // Without votes only a count can show that one was in the last attempt, which left out
    // at most `spares` launchers.
    if (run_ == 0 || std::ranges::count_if(members, &Status::caught_up) <= spares) {
      return obstacle(
          "too few launchers remember the job to tell its last checkpoint, and no other came back");
    }
    // The operator's word stands in for evidence that is missing, and overrules none.
    if (misses_an_attempt_) {
      return obstacle(
          "a later attempt may have confirmed a newer checkpoint, and none of its launchers came "
          "back");
    }
    if (missing_votes(roll_, cast(members, lenders, true)).empty()) return std::nullopt;
    std::vector<int> successors;
    for (const Status* each : members) {
      if (std::ranges::binary_search(missing, each->launcher) && !each->vouches)
        successors.push_back(each->launcher);
    }
    if (successors.empty()) return obstacle(name_all("launcher", missing) + " did not come back");
    std::ranges::sort(successors);
    const std::string name = name_all("launcher", successors);
    Prospect prospect = obstacle(fmt::format(
        "the job may be running behind a cut with the earlier {0}, and no {0} came with "
        "--predecessor-is-dead",
        name));
    prospect.advice = fmt::format(
        "the job may be running behind a cut with the earlier {0}. If that is dead, and so is "
        "every other launcher that was ever replaced, interrupt the new {0} and start it again "
        "with --predecessor-is-dead",
        name);
    return prospect;
  }

 private:
  bool has_lost_an_attempt(const Status& heir) const {
    return heir.vote.run == run_ && heir.vote.started > known_ballot_;
  }

  /// Of two members, one may cast the vote of the other, as in Status::proxies. So whoever has
  /// inherited that vote needs its consent, and not only its news.
  bool lacks_witness(const Launchers& members, const Launchers& lenders) const {
    if (!may_have_pairs_) return false;
    std::uint32_t started = 0;
    std::uint32_t known = 0;
    for (const Launchers* group : {&members, &lenders}) {
      for (const Status* each : *group) {
        if (counts(*each) && each->vote.run == run_ && each->vote.id != each->incarnation)
          started = std::max(started, each->vote.started);
        known = std::max(known, each->known_ballot());
      }
    }
    return started > known;
  }

  CastVotes cast(const Launchers& members, const Launchers& lenders, bool trusts_operator) const {
    CastVotes votes;
    for (const Status* each : lenders) votes.emplace(each->launcher, each->vote_in(run_));
    for (const Status* each : members) {
      if (trusts_operator && each->vouches) {
        votes.emplace(each->launcher, kAnyVote);
      } else if (counts(*each)) {
        votes.emplace(each->launcher, each->vote_in(run_));
      }
      // Any plan that it has agreed to since may have told others of its attempt.
      if (each->tag == each->history.tag && each->history.ballot == known_ballot_ &&
          !misses_an_attempt_)
        votes.insert(each->proxies.begin(), each->proxies.end());
    }
    return votes;
  }

  bool may_have_pairs_;  ///< The last attempt may have had just two members.
  std::uint64_t run_;
  const Roll& roll_;
  std::uint32_t known_ballot_;
  bool misses_an_attempt_;  ///< One has started of which no member is here.
};

bool does_any_member_say(const Launchers& idle, bool History::*fact) {
  const std::uint64_t tag = latest_history(idle).tag;
  return std::ranges::any_of(
      idle, [&](const Status* each) { return each->history.tag == tag && each->history.*fact; });
}

bool was_excused(const Launchers& idle) { return does_any_member_say(idle, &History::is_excused); }

bool was_too_small(const Launchers& idle) {
  return does_any_member_say(idle, &History::was_too_small) && !was_excused(idle);
}

/// Whether each member of the last attempt is here, or has left its pieces to one that is. Then no
/// smaller job can have gone on from that attempt elsewhere.
bool speak_for_all_members(const Launchers& idle, int places) {
  const History& latest = latest_history(idle);
  std::set<int> spoken_for;
  for (const History* each : list_histories(idle)) {
    if (each->tag == latest.tag) spoken_for.insert(each->place);
  }
  return std::ssize(spoken_for) == places - latest.shortfall;
}

/// A member that is idle knows that some ranks were cut short. An heir has only the word of those
/// that it speaks for, which may have left before they knew.
bool may_have_finished(const Launchers& idle) {
  const std::uint32_t ballot = latest_history(idle).ballot;
  return std::ranges::all_of(idle, [&](const Status* each) {
    return each->history.ballot != ballot &&
           std::ranges::all_of(each->inherited_histories, [&](const History& leaver) {
             return leaver.ballot != ballot || leaver.ranks_have_left;
           });
  });
}

/// The job leaves one slow machine at a time, since two may hold the same piece or want one spare.
const Status* find_slow(const Launchers& idle) {
  const std::uint64_t tag = latest_history(idle).tag;
  const auto found = std::ranges::find_if(
      idle, [&](const Status* each) { return each->history.tag == tag && each->history.was_slow; });
  return found == idle.end() ? nullptr : *found;
}

/// An attempt that the launchers gave up before any rank ran says nothing about the machines.
bool has_move_failed(const Launchers& idle) {
  const History& latest = latest_history(idle);
  const auto suspects_a_machine = [&](const Status* each) {
    const History& history = each->history;
    return history.tag == latest.tag && (history.blamed_launcher >= 0 || history.saw_silence);
  };
  return latest.would_undo_move(choose_base(idle)) &&
         (!was_excused(idle) || std::ranges::any_of(idle, suspects_a_machine));
}

std::set<int> list_invited(const Launchers& idle) {
  const std::uint64_t tag = latest_history(idle).tag;
  for (const History* each : list_histories(idle)) {
    if (each->tag == tag && !each->invited.empty()) return each->invited;
  }
  return {};
}

void record_move(AttemptPlan& plan, const Launchers& idle, const Launchers& chosen, int places) {
  const Status* slow = find_slow(idle);
  const std::set<int> invited = list_invited(idle);
  if (slow == nullptr && invited.empty()) return;
  if (slow != nullptr) plan.paces[slow->history.place] = slow->history.pace;
  plan.move = {slow != nullptr ? slow->launcher : -1, {}};
  for (const Status* each : chosen) {
    if (each->history.tag != latest_history(idle).tag) plan.move.to.push_back(each->launcher);
  }
  if (std::ssize(chosen) == places) return;
  // The job would otherwise stop for them at every checkpoint.
  plan.barred.insert(invited.begin(), invited.end());
  for (const Status* each : chosen) plan.barred.erase(each->launcher);
}

/// The slow machine is known to work, so it becomes a better choice than those that replaced it.
Faults undo(const Move& move, Faults faults) {
  if (move.from < 0) return faults;
  if (!move.to.empty()) faults[move.from] -= kFaultsOfABadMachine;
  for (const int launcher : move.to) faults[launcher] += faults[move.from] + kFaultsOfABadMachine;
  return faults;
}

/// The last attempt counts against the launcher that most of its members blame. A node with a dead
/// network card blames others, so its own word would not do.
Faults count_faults(const Launchers& idle) {
  const History& latest = latest_history(idle);
  if (has_move_failed(idle)) return undo(latest.move, latest.faults);
  Faults votes;
  for (const Status* each : idle) {
    const History& history = each->history;
    if (history.tag == latest.tag && history.blamed_launcher >= 0) ++votes[history.blamed_launcher];
  }
  const int first =
      votes.empty() ? -1 : std::ranges::max_element(votes, {}, &Faults::value_type::second)->first;
  int culprit = first;
  // To other nodes every end is a death. Only its own launcher knows that a rank gave up.
  for (const Status* each : idle) {
    const int short_one = each->history.tag == latest.tag ? each->history.short_launcher : -1;
    if (short_one >= 0 && (each->launcher == first || each->launcher == short_one))
      culprit = short_one;
  }
  Faults faults = latest.faults;
  if (culprit >= 0) faults[culprit] += was_excused(idle) ? kFaultsOfABadMachine : 1;
  if (const Status* slow = find_slow(idle)) faults[slow->launcher] += kFaultsOfABadMachine;
  return faults;
}

/// Those that a growth has failed with, or on which attempts keep failing before any new
/// checkpoint. One that was away meanwhile may have been mended.
std::set<int> list_barred(const Launchers& idle, const Faults& faults) {
  const History& latest = latest_history(idle);
  std::set<int> barred = latest.barred;
  if (has_move_failed(idle)) barred.insert(latest.move.to.begin(), latest.move.to.end());
  const bool is_stuck = choose_base(idle).origin().ballot < latest.ballot;
  for (const auto& [launcher, count] : faults) {
    const int before = latest.faults.contains(launcher) ? latest.faults.at(launcher) : 0;
    if (is_stuck && count > before && is_bad(faults, launcher)) barred.insert(launcher);
  }
  const std::set<int> invited = list_invited(idle);
  std::erase_if(barred, [&](int launcher) {
    return invited.contains(launcher) || std::ranges::count(idle, launcher, &Status::launcher) == 0;
  });
  return barred;
}

/// Also drops those that cannot be in one plan with the rest.
void put_best_first(Launchers& chosen, const Poll& poll, const Checkpoint& base, int least,
                    int places) {
  std::ranges::stable_sort(chosen, std::greater(), [&](const Status* each) {
    return std::tuple(holding_of(*each, base) != nullptr, poll.counts(*each), each->history.ballot,
                      each->caught_up);
  });
  drop_the_unconnected(chosen, [&](const Launchers& rest) {
    Launchers distinct = rest;
    drop_later_twins(distinct);
    return std::ssize(distinct) >= least && lost_places(rest, base, places).empty();
  });
  put_holders_first(chosen, base);
  drop_later_twins(chosen);
}

/// Leaves out the launchers that are barred, or have `too_many` faults or more.
Prospect plan_without(int too_many, const Faults& faults, const std::set<int>& barred,
                      const Launchers& idle, JobSize size, const std::vector<Member>& previous) {
  const int places = size.places;
  const int spares = size.spares;
  const History& latest = latest_history(idle);
  const Checkpoint base = choose_base(idle);
  if (const auto lost = lost_places(idle, base, places); !lost.empty()) {
    return obstacle(fmt::format("the checkpoint of step {} is lost: no launcher is left that holds "
                                "the pieces of {}",
                                base.step, name_all("node", lost)),
                    base.origin());
  }

  // Only the job's own nodes may begin it, or a spare and a rebooted node could begin it again.
  const Poll poll(idle, size);
  const bool is_first = poll.run() == 0 && std::ranges::none_of(idle, &Status::heard_of_run);
  const int too_few = was_too_small(idle) ? places - latest.shortfall : 0;
  const int least = std::max(is_first && !size.resumes ? places : places - size.slack, too_few + 1);
  Launchers chosen = idle;
  if (is_first) std::erase_if(chosen, [&](const Status* each) { return each->launcher >= places; });
  std::erase_if(chosen, [&](const Status* each) {
    return barred.contains(each->launcher) ||
           (faults.contains(each->launcher) && faults.at(each->launcher) >= too_many);
  });
  put_best_first(chosen, poll, base, least, places);
  const auto missing = [&] {
    std::vector<bool> present(is_first ? places : places + spares);
    for (const Status* each : chosen) present[each->launcher] = true;
    return unmarked(present);
  };
  const bool has_enough = std::ssize(chosen) >= least;
  if (std::ssize(chosen) > places) chosen.resize(places);
  const bool has_checkpoint = lost_places(chosen, base, places).empty();
  const std::string trouble = has_enough && has_checkpoint ? "" : describe_data_network(idle);
  if (!trouble.empty()) {
    return {std::nullopt, trouble, {}, trouble + ". Check the cables, switches and firewalls"};
  }
  if (!has_enough) {
    if (is_first) return obstacle(name_all("node", missing()) + " did not join");
    std::string lack = "no spare is left";
    if (size.slack > 0) lack = fmt::format("fewer than {} nodes are left (--min-nodes)", least);
    if (too_few > 0) lack = fmt::format("the job could not restore on {} nodes", too_few);
    lack += ", and " + describe_absence(missing(), idle, previous);
    return {std::nullopt, lack, {}, too_few > 0 ? lack : ""};
  }
  if (!has_checkpoint)
    return obstacle("the launchers that hold the checkpoint did not reach each other");
  const Launchers lenders = poll.find_lenders(chosen, idle);
  const int left_out = spares + (speak_for_all_members(chosen, places) ? 0 : size.slack);
  if (auto objection = is_first ? std::nullopt : poll.objection(chosen, lenders, left_out))
    return *objection;

  AttemptPlan plan;
  plan.run = poll.run();
  plan.ballot = latest.ballot + 1;
  for (const Status* each : idle) {
    const std::uint32_t inherited = each->vote.run == plan.run ? each->vote.accepted : 0;
    plan.ballot = std::max({plan.ballot, each->ballot + 1, inherited + 1});
  }
  plan.follows = latest.ballot;
  plan.is_first = is_first;
  plan.is_retry = was_excused(idle) || has_move_failed(idle) || too_few > 0;
  plan.restarts = is_first ? 0 : latest.restarts + (plan.is_retry ? 0 : 1);
  for (const Status* each : idle) plan.headway.merge(each->headway);
  Voters founders;
  for (const Status* each : chosen) founders[each->launcher] = each->incarnation;
  plan.roll = is_first ? first_roll(founders) : poll.roll();
  plan.base = base;
  plan.faults = faults;
  plan.paces = latest.paces;
  if (latest.would_undo_move(base) && !has_move_failed(idle)) plan.move = latest.move;
  plan.barred = barred;
  record_move(plan, idle, chosen, places);
  plan.input = std::ranges::max(idle, {}, &Status::input)->input;
  for (const Status* each : assign_places(chosen, base)) {
    plan.members.push_back({each->launcher, each->incarnation, each->ballot});
  }
  for (const Status* each : lenders)
    plan.lenders.push_back({each->launcher, each->incarnation, each->ballot});
  plan.news = describe_changes(plan.members, previous, places);
  return {std::move(plan), {}};
}

Prospect plan_around_faults(const Launchers& idle, JobSize size,
                            const std::vector<Member>& previous) {
  const Faults faults = count_faults(idle);
  std::set<int> limits;
  for (const auto& [launcher, count] : faults) {
    if (count >= kFaultsOfABadMachine) limits.insert(count);
  }
  // A bad machine is still better than no attempt or a smaller one, so the least bad are let in
  // again in turn.
  const auto plan_barring = [&](const std::set<int>& barred) {
    Prospect largest = plan_without(INT_MAX, faults, barred, idle, size, previous);
    const std::size_t most = largest.plan ? largest.plan->members.size() : 0;
    for (const int too_many : limits) {
      Prospect prospect = plan_without(too_many, faults, barred, idle, size, previous);
      if (prospect.plan && prospect.plan->members.size() >= most) return prospect;
    }
    return largest;
  };
  if (const std::set<int> barred = size.slack > 0 ? list_barred(idle, faults) : std::set<int>();
      !barred.empty()) {
    if (Prospect prospect = plan_barring(barred); prospect.plan) return prospect;
  }
  return plan_barring({});
}

/// Whether the last attempt ended in silence, and had a link that the probe doubts.
bool ran_on_doubtful_link(const Launchers& idle) {
  const std::uint64_t tag = latest_history(idle).tag;
  std::set<std::uint64_t> members;
  std::set<std::uint64_t> doubted;
  bool saw_silence = false;
  for (const Status* each : idle) {
    if (each->history.tag != tag) continue;
    members.insert(each->incarnation);
    doubted.insert(each->doubtful.begin(), each->doubtful.end());
    saw_silence |= each->history.saw_silence;
  }
  return saw_silence &&
         std::ranges::any_of(doubted, [&](std::uint64_t each) { return members.contains(each); });
}

}  // namespace

/// A confirmed checkpoint was stored by every member of its attempt. So the oldest that any of them
/// stored last is no older than the last confirmed one, and is on all of them.
Checkpoint choose_base(const Launchers& idle) {
  Checkpoint base = latest_history(idle).stored;
  // If that is an earlier attempt's, a member of that one may know that it was never confirmed.
  for (std::uint32_t ballot = latest_history(idle).ballot;; ballot = base.id.ballot) {
    for (const History* each : list_histories(idle)) {
      if (each->ballot == ballot && each->stored.id < base.id) base = each->stored;
    }
    if (base.id.ballot >= ballot || !base.exists()) break;
  }
  for (const History* each : list_histories(idle)) {
    if (each->stored.id == base.id) base.sequel.merge(each->stored.sequel);
  }
  for (const Status* each : idle) {
    for (const auto& [name, last] : each->headway.unheld) {
      base.names.insert(name);
      // Its Job has gone on without the launchers since.
      if (name == hash_text(base.owner.name) && last.first >= base.id.ballot)
        base = {.id = {}, .names = base.names};
    }
  }
  return base;
}

Prospect plan_attempt(const Launchers& idle, JobSize size, const std::vector<Member>& previous) {
  if (may_have_finished(idle))
    return obstacle("the ranks may all have left the job, and no launcher told otherwise");
  const auto plan_if = [&](const std::function<void(Status&)>& suppose) {
    std::deque<Status> copies;
    Launchers supposed;
    for (const Status* each : idle) {
      suppose(copies.emplace_back(*each));
      supposed.push_back(&copies.back());
    }
    return plan_around_faults(supposed, size, previous);
  };
  const auto any_has = [&](Incarnations Status::*links) {
    return std::ranges::any_of(idle, [&](const Status* each) { return !(each->*links).empty(); });
  };
  // A doubtful link may only be a firewall's, so it is avoided only where that is possible.
  if (any_has(&Status::doubtful)) {
    // The first attempt has to run on the job's own nodes, whatever their links.
    const bool was_doomed = !choose_base(idle).exists() && ran_on_doubtful_link(idle);
    Prospect wary = plan_if([&](Status& each) {
      std::ranges::copy(each.doubtful, std::back_inserter(each.unreachable));
      each.history.is_excused |= was_doomed;
    });
    if (wary.plan) return wary;
  }
  Prospect prospect = plan_around_faults(idle, size, previous);
  if (!prospect.plan && any_has(&Status::unreachable)) {
    const Prospect mended = plan_if([](Status& each) { each.unreachable.clear(); });
    prospect.is_outage = mended.plan && mended.plan->base.exists();
    if (prospect.is_outage) prospect.trial.emplace(*mended.plan).is_trial = true;
  }
  return prospect;
}

}  // namespace landfall
