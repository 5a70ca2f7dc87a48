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

const std::shared_ptr<const Membership>& Rank::team_of(int call) {
  const int team = script_.calls[call].team;
  if (!teams_.contains(team))
    teams_[team] = std::make_shared<Membership>(job_, rank_, script_.teams[team]);
  return teams_[team];
}

std::unique_ptr<Schedule> Rank::schedule_step(int call, const Part& part) {
  if (part.arguments.operation >= Operation::barrier) return nullptr;
  const Membership& team = *team_of(call);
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
  // In half of the calls the members differ in their kind of memory.
  node_memory_.kind = static_cast<Memory::Kind>(hash_of(called.seed, called.seed % 2 * rank_) % 3);
  return std::make_unique<Schedule>(
      team, exchange, node_memory_,
      node_memory_.kind == Memory::Kind::symmetric ? job_.heap_bytes : 0);
}

void Rank::open(int call) {
  const int member = team_of(call)->member();
  const Part& part = judges_.steps.on_open(call, member);
  std::unique_ptr<Schedule> schedule = schedule_step(call, part);
  VoteHeader vote = schedule ? vote_for(schedule->shape().arguments, schedule->shape().balance)
                             : vote_for(part.arguments);
  vote.id = script_.calls[call].id;
  if (part.arguments.operation == Operation::leave) {
    RankState running = RankState::running;
    queues_.state.compare_exchange_strong(running, RankState::leaving);
  }
  if (schedule) steps_.check_send(*schedule);
  steps_.add(vote.id.context, team_of(call));
  Step& step = steps_.open(vote, schedule.get());
  if (!schedule) {
    steps_.start(step, part.values, one_sided_.mark(), engine_.clock());
    judges_.steps.on_vote(call, member);
  }
  requests_[call] = {std::move(schedule), &step, member};
  wake_worker();
  on_enter(call);
}

void Rank::start(int call) {
  const Request& request = requests_.at(call);
  if (!request.schedule) return;  // A dissenter's barrier.
  judges_.steps.on_start(call, request.member);
  request.schedule->stage();
  steps_.start(*request.step, {}, one_sided_.mark(), engine_.clock());
  wake_worker();
}

bool Rank::conclude(int call) {
  if (requests_.at(call).step->state() != Step::State::decided) return false;
  const Request request = std::move(requests_.extract(call).mapped());
  const VoteMessage& decision = request.step->decision();
  judges_.steps.on_result(call, request.member,
                          decision.ballot.agreed() ? Result::success : Result::mismatch,
                          decision.values);
  steps_.close(*request.step);
  if (script_.calls[call].dissenter_leaves && script_.calls[call].dissenter == request.member) {
    // There is no way back for a rank that others know to be leaving.
    judges_.failures.on_fault({.type = Fault::Type::abort_rank, .rank = rank_});
    abort();
    next_ = program_.size() - 2;
  }
  return true;
}

void Rank::withdraw(int call) {
  const Request request = std::move(requests_.extract(call).mapped());
  steps_.close(*request.step);
  judges_.steps.on_withdraw(call, request.member);
}

}  // namespace landfall::sim
