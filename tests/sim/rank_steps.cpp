#include "rank.hpp"

namespace landfall::sim {
namespace {

/// A buffer's counts and offsets in elements, as a program would pass them.
class Counts {
 public:
  Counts(const Buffer& buffer, int members, std::uint64_t unit)
      : counts_(members), offsets_(buffer.has_offsets ? members : 0) {
    for (const Block& block : buffer.blocks) {
      counts_[block.peer] = block.contents.size() / unit;
      if (buffer.has_offsets) offsets_[block.peer] = (block.offset - buffer.extent.offset) / unit;
    }
  }

  Layout layout() const { return {counts_, offsets_}; }

 private:
  std::vector<std::uint64_t> counts_;
  std::vector<std::uint64_t> offsets_;
};

}  // namespace

const Membership& Rank::team_of(int call) {
  const int team = script_.calls[call].team;
  return teams_
      .try_emplace(team, job_, rank_, script_.teams[team], memory_.data(),
                   script_.table(Script::kAreas + team))
      .first->second;
}

Blueprint Rank::describe_step(int call, const Part& part) {
  const Membership& team = team_of(call);
  if (part.arguments.operation >= Operation::barrier) {
    return team.describe_vote(part.arguments, part.values.size());
  }
  const Call& called = script_.calls[call];
  const Counts send(part.send, team.size(), called.unit);
  const Counts receive(part.receive, team.size(), called.unit);
  const auto span_of = [&](const Extent& extent) {
    return memory_.subspan(extent.offset, extent.bytes);
  };
  Exchange exchange{called.pattern(),
                    span_of(part.send.extent),
                    span_of(part.receive.extent),
                    part.arguments.root,
                    send.layout(),
                    receive.layout(),
                    called.unit};
  if (called.pattern() == Pattern::broadcast && team.member() == exchange.root) {
    exchange.receive = span_of({part.send.extent.offset, part.arguments.bytes});
  }
  return team.describe_exchange(shape_of(exchange, team.member(), team.size()),
                                {part.send.extent.offset, script_.table(called.send_area)},
                                {part.receive.extent.offset, script_.table(called.receive_area)});
}

void Rank::open(int call) {
  const int member = team_of(call).member();
  const Part& part = judges_.steps.on_open(call, member);
  Blueprint blueprint = describe_step(call, part);
  blueprint.descriptor.ballot.id = script_.calls[call].id;
  if (part.arguments.operation == Operation::leave) {
    RankState running = RankState::running;
    queues_.state.compare_exchange_strong(running, RankState::leaving);
  }
  const bool moves_blocks = part.arguments.operation < Operation::barrier;
  steps_.check_send(blueprint.footprint);
  const Steps::SlotIndex slot = steps_.open(blueprint.descriptor, blueprint.footprint, part.values,
                                            script_.calls[call].planned);
  requests_[call] = {slot, member, moves_blocks, part.values.size()};
  if (!moves_blocks) judges_.steps.on_vote(call, member);
  on_enter(call);
}

bool Rank::start(int call) {
  Request& request = requests_.at(call);
  if (!request.moves_blocks) return true;  // A dissenter's barrier.
  if (!steps_.can_start()) return retry_after(20us);
  judges_.steps.on_start(call, request.member);
  steps_.start(request.slot);
  return true;
}

bool Rank::conclude(int call) {
  const Request request = requests_.at(call);
  if (!steps_.is_decided(request.slot)) return false;
  const Slot& slot = steps_.slot(request.slot);
  const bool agreed = slot.decision.agreed();
  judges_.steps.on_result(call, request.member, agreed ? Result::success : Result::mismatch,
                          Bytes(slot.values).first(request.value_bytes));
  steps_.close(request.slot);
  requests_.erase(call);
  if (script_.calls[call].dissenter_leaves && script_.calls[call].dissenter == request.member) {
    // There is no way back for a rank that others know to be leaving.
    judges_.failures.on_fault({.type = Fault::Type::abort_rank, .rank = rank_});
    abort();
    next_ = program_.size() - 2;
  }
  return true;
}

bool Rank::withdraw(int call) {
  if (!queues_.votes.empty()) return retry_after(20us + (stage_.now() - progress_.began) / 16);
  const Request request = requests_.extract(call).mapped();
  steps_.close(request.slot);
  judges_.steps.on_withdraw(call, request.member);
  return true;
}

}  // namespace landfall::sim
