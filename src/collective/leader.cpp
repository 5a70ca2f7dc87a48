#include "collective/leader.hpp"

#include "collective/driver.hpp"

namespace landfall {
namespace {

int leader_at(const Membership& team, int position) {
  return team.members()[team.members_at(position).front()];
}

int node_at(const Membership& team, int position) {
  return team.job().places[leader_at(team, position)].node;
}

}  // namespace

bool Leader::advance(Time now) {
  if (!all_have_entered_) {
    if (!neighbours_.all_reached(&Slot::entered, id_)) return false;
    all_have_entered_ = true;
    sum_neighbours();
    begin_ballot(now);
  }
  if (!all_have_voted_ && neighbours_.all_reached(&Slot::voted, id_)) {
    all_have_voted_ = true;
    ballot_ ? ballot_->on_members_voted() : tell_teller(BlockOrder::Kind::voted);
  }
  return ballot_ && ballot_->advance(now);
}

bool Leader::needs_socket() const {
  return neighbours_.team().nodes() > 1 && !has_teller(neighbours_.team());
}

/// Only until the ballot begins. The slot may have served another context.
HopCost Leader::last_hop() const {
  const VoteHeader& last = neighbours_.own().decision;
  return last.id.context == id_.context ? last.hop : 0;
}

void Leader::sum_neighbours() {
  Slot& own = neighbours_.own();
  const Bytes own_values = Bytes(own.values).first(own.vote.value_bytes);
  VoteMessage sum{own.vote, {own_values.begin(), own_values.end()}};
  std::int64_t outflow = own.outflow;
  const Slot* last = &own;
  for (int index = 1; index < neighbours_.size(); ++index) {
    const Slot& slot = *neighbours_.reached(index, &Slot::entered, id_);
    sum.add(slot.vote, Bytes(slot.values).first(slot.vote.value_bytes));
    outflow += slot.outflow;
    if (slot.entered_at > last->entered_at) last = &slot;
  }
  sum.header.last_rank = last->vote.last_rank;
  const HopCost hop = last_hop();
  if (const std::span<const Round> rounds = neighbours_.rounds(hop); !rounds.empty()) {
    const Round& widest = rounds.back();
    const int peer = widest.hear_from[(widest.own_part + 1) % widest.parts];
    sum.header.hop = measure_hop(parts_.node, node_at(neighbours_.team(), peer));
  }
  own.sum = {sum.header, outflow, last->entered_at, hop};
  std::ranges::copy(sum.values, own.values.begin());
}

void Leader::begin_ballot(Time now) {
  const Membership& team = neighbours_.team();
  if (has_teller(team)) {
    show_team();
    return tell_teller(BlockOrder::Kind::entered);
  }
  const auto send = [this](int position, Bytes message, LinkNeed need) {
    parts_.transport.send(leader_at(neighbours_.team(), position), message, need);
  };
  VoteLog& log = parts_.node.ranks[parts_.local].queues->vote_log;
  Slot& slot = neighbours_.own();
  ballot_.emplace(
      Ballot::Host{parts_.node, log, slot, team.nodes(), neighbours_.rounds(slot.sum.hop), send,
                   [this] { neighbours_.wake_all(); }},
      inbox_, now);
}

void Leader::show_team() {
  const Membership& team = neighbours_.team();
  Slot::Team& shown = neighbours_.own().team;
  if (shown.context == id_.context && shown.nodes.any()) return;
  shown = {id_.context, {}, {}};
  for (int position = 0; position < team.nodes(); ++position)
    shown.nodes.set(node_at(team, position));
  for (int index = 0; index < neighbours_.size(); ++index)
    shown.locals.set(neighbours_.local_of(index));
}

void Leader::tell_teller(BlockOrder::Kind kind) {
  BlockOrder order;
  order.kind = kind;
  order.region = id_.context;
  order.hull = {neighbours_.own().offset, sizeof(Slot)};
  parts_.orders.post(order);
}

std::vector<int> Leader::awaited_nodes() const {
  const Membership& team = neighbours_.team();
  const Slot& slot = neighbours_.own();
  const std::span<const Round> rounds =
      neighbours_.rounds(all_have_entered_ ? slot.sum.hop : last_hop());
  Awaited awaited;
  if (!has_teller(team)) {
    awaited = find_awaited(rounds, inbox_);
  } else if (all_have_entered_) {
    awaited = {slot.awaited_round.load(), slot.awaited_parts.load()};
  }
  if (awaited.round >= rounds.size()) return {};
  const Round& round = rounds[awaited.round];
  std::vector<int> nodes;
  for (int part = 0; part < round.parts; ++part) {
    if ((awaited.parts >> part & 1) != 0) nodes.push_back(node_at(team, round.hear_from[part]));
  }
  return nodes;
}

}  // namespace landfall
