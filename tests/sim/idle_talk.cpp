#include "idle_talk.hpp"

namespace landfall::sim {

std::optional<VoteHeader> deposit_in(const Outgoing& message) {
  Bytes payload = message.payload;
  const std::optional<VoteHeader> header = take<VoteHeader>(payload);
  if (!header || (message.header.flags & kFragment) != 0) return std::nullopt;
  return header->phase == Phase::deposit ? header : std::nullopt;
}

bool IdleTalk::includes(const Outgoing& datagram) {
  const Header& header = datagram.header;
  Flow& out = flows_[{header.sender, datagram.peer}];
  Flow& in = flows_[{datagram.peer, header.sender}];
  in.first_missing = std::max(in.first_missing, header.feedback.next);
  if (header.kind == Kind::message) {
    const std::optional<VoteHeader> deposit = deposit_in(datagram);
    if (!deposit || deposit->needs_confirmation != 0) out.votes[header.number] = read(datagram);
  } else if (header.kind == Kind::notice && calls_end_needs()) {
    out.votes[header.number] = {};
  } else if (header.kind < Kind::ack) {
    out.has_had_data = true;
  }
  out.has_had_data |= header.feedback.demand != 0 &&
                      header.feedback.demand != std::exchange(out.demand, header.feedback.demand);
  if (calls_end_needs()) {
    if (needs_no_data(header.sender)) out.has_had_data = false;
    if (needs_no_data(datagram.peer)) in.has_had_data = false;
  }
  return is_idle(out) && is_idle(in);
}

/// No call needs blocks once their step has returned. Other work has one-sided calls on lanes.
bool IdleTalk::needs_no_data(int sender) const {
  if (sender >= stage_.scenario.ranks()) return false;  // The network profile has damaged it.
  if (is_of_ranks_) return stage_.open_calls[sender].empty();
  const Scenario& scenario = stage_.scenario;
  return scenario.work == Scenario::Work::dropped_plan &&
         (scenario.plan_starter < 0 || stage_.open_calls[scenario.plan_starter].empty());
}

IdleTalk::SentVote IdleTalk::read(const Outgoing& vote) {
  Bytes payload = vote.payload;
  const std::optional<VoteHeader> header = take<VoteHeader>(payload);
  if (!header || (vote.header.flags & kFragment) != 0) return {};
  const bool is_farewell = header->arguments.planning == kFarewell && header->agreed();
  (is_farewell ? dropped_ : started_).insert(header->id);
  return {header->id, is_farewell};
}

bool IdleTalk::is_needless(const SentVote& vote) const {
  if (!vote.id) return false;
  const StepId id = *vote.id;
  if (vote.is_farewell && !started_.contains(id)) return true;
  return calls_end_needs() && dropped_.contains(id) &&
         std::ranges::none_of(stage_.open_calls,
                              [&](const auto& open) { return open.contains(id); });
}

bool IdleTalk::is_idle(Flow& flow) const {
  flow.votes.erase(flow.votes.begin(), flow.votes.lower_bound(flow.first_missing));
  return !flow.has_had_data && std::ranges::all_of(flow.votes, [&](const auto& vote) {
    return is_needless(vote.second);
  });
}

}  // namespace landfall::sim
