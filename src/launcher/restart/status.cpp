#include "launcher/restart/status.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace landfall {

void to_json(nlohmann::json& tree, const IpAddress& address) { tree = address.text(); }
void from_json(const nlohmann::json& tree, IpAddress& address) {
  address = IpAddress::parse(tree.get<std::string>()).value_or(IpAddress::loopback());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointId, ballot, sequence, job)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Owner, name, programs, commands, first_program, first_command)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sequel, has_left, is_passed, is_shared)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Checkpoint, id, step, owner, names, sequel, copy_of, has_folder,
                                   shortfall)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Holding, origin, own_place, places)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InputDigest, bytes, has_ended, hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Headway, furthest, forgiven, unheld, programs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Vote, run, id, accepted, started, ran, restarts, forgiven,
                                   places, roll, proxy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunTrace, run, ballot, ended, names, has_folder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Electorate, voters, needed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Roll, ballot, change, electorates)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, launcher, incarnation, ballot)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Move, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttemptPlan, run, ballot, follows, tag, is_first, is_retry,
                                   is_trial, restarts, headway, members, lenders, roll, base, input,
                                   faults, paces, move, barred, news)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(History, ballot, tag, restarts, place, stored, faults,
                                   has_succeeded, ranks_have_left, has_stopped, blamed_launcher,
                                   short_launcher, is_excused, saw_silence, was_slow, pace, paces,
                                   move, shortfall, barred, invited, was_too_small)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LauncherId, launcher, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Trouble, cause, ends_up_to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LastWords, cause, is_in_doubt)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProbeTarget, id, addresses, port, kind)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outlook, trouble, spares, is_whole, allows_move, oldest_ranks,
                                   is_outvoted, members_know, spared, is_on_hold, awaits_other_run,
                                   awaits_record, members_are_dead, is_outage, advice, last_words,
                                   targets, survey)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Will, heir, passed_over, is_settled, is_stranded, offers,
                                   all_leave)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Status, launcher, incarnation, run, phase, role, ballot, tag,
                                   newest_ballot, caught_up, heard_of_run, interrupted, is_leaving,
                                   is_asked_to_stop, is_stalled, is_in_doubt, has_lost_name,
                                   all_have_disk, vote, recorded, trace, proxies, vouches, will,
                                   history, inherited_histories, input, headway, holdings, heard,
                                   unreachable, doubtful, data_addresses, data_port, cause,
                                   newcomers, surveys, outlook)

namespace {

bool fits_job(const Status& status, int places, int launchers) {
  const auto is_place = [&](int place) { return place >= 0 && place < places; };
  const auto is_launcher = [&](int launcher) { return launcher >= 0 && launcher < launchers; };
  const auto is_holding = [&](const Holding& holding) {
    return is_place(holding.own_place) && std::ranges::all_of(holding.places, is_place);
  };
  if (status.proposal &&
      (!is_place(static_cast<int>(status.proposal->members.size()) - 1) ||
       status.proposal->roll.electorates.empty() ||
       !std::ranges::all_of(status.proposal->lenders, is_launcher, &Member::launcher) ||
       !std::ranges::all_of(status.proposal->members, is_launcher, &Member::launcher))) {
    return false;
  }
  return is_launcher(status.launcher) && std::ranges::is_sorted(status.heard) &&
         (status.run == 0 || !status.roll->electorates.empty()) &&
         (status.history.ballot == 0 || is_place(status.history.place)) &&
         std::ranges::all_of(status.holdings, is_holding);
}

}  // namespace

int place_in(const AttemptPlan& plan, int launcher) {
  const auto found = std::ranges::find(plan.members, launcher, &Member::launcher);
  return found == plan.members.end() ? -1 : static_cast<int>(found - plan.members.begin());
}

Status abridge(Status status) {
  if (status.role != Role::follower) status.heard = status.unreachable = status.doubtful = {};
  return status;
}

std::string encode(const Status& status, bool with_roll) {
  using nlohmann::json;
  json tree = status;
  if (with_roll) tree["roll"] = json::binary(json::to_msgpack(*status.roll));
  if (status.proposal) tree["proposal"] = *status.proposal;
  std::string bytes;
  json::to_msgpack(tree, bytes);
  return bytes;
}

std::optional<Status> StatusReader::read(std::string_view bytes) try {
  using nlohmann::json;
  const auto tree = json::from_msgpack(bytes);
  auto status = tree.get<Status>();
  if (tree.contains("proposal")) status.proposal = tree["proposal"].get<AttemptPlan>();
  if (tree.contains("roll")) {
    std::erase_if(rolls_by_bytes_, [](const auto& each) { return each.second.use_count() <= 1; });
    const std::vector<std::uint8_t>& packed = tree["roll"].get_binary();
    std::shared_ptr<const Roll>& roll = rolls_by_bytes_[packed];
    if (!roll) roll = std::make_shared<Roll>(json::from_msgpack(packed).get<Roll>());
    rolls_by_sender_[status.incarnation] = roll;
  }
  status.roll = rolls_by_sender_[status.incarnation];
  if (!status.roll || !fits_job(status, places_, launchers_)) return std::nullopt;
  return status;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace landfall
