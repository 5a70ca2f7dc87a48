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
    if (!deposit || deposit->needs_confirmation != 0)
      out.votes[header.number] = farewell_in(datagram);
  } else if (header.kind < Kind::ack) {
    out.has_had_data = true;
  }
  out.has_had_data |= header.feedback.demand != 0;
  return is_idle(out) && is_idle(in);
}

std::optional<StepId> IdleTalk::farewell_in(const Outgoing& vote) {
  Bytes payload = vote.payload;
  const std::optional<VoteHeader> header = take<VoteHeader>(payload);
  if (!header || (vote.header.flags & kFragment) != 0) return std::nullopt;
  if (header->arguments.planning == kFarewell && header->agreed()) return header->id;
  started_.insert(header->id);
  return std::nullopt;
}

bool IdleTalk::is_idle(Flow& flow) const {
  flow.votes.erase(flow.votes.begin(), flow.votes.lower_bound(flow.first_missing));
  return !flow.has_had_data && std::ranges::all_of(flow.votes, [&](const auto& vote) {
    return vote.second && !started_.contains(*vote.second);
  });
}

}  // namespace landfall::sim
