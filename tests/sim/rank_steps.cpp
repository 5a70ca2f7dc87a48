#include "grid/claims.hpp"
#include "rank.hpp"

namespace landfall::sim {

const std::shared_ptr<const Membership>& Rank::team_of(int call) {
  const int team = script_.calls[call].team;
  if (!teams_.contains(team))
    teams_[team] = std::make_shared<Membership>(job_, rank_, script_.teams[team]);
  return teams_[team];
}

const Membership& Rank::team_with_other_driver(int call) {
  if (!other_job_) {
    other_job_ = std::make_unique<JobMap>(job_);
    other_job_->driver = job_.driver == Driver::lanes ? Driver::ranks : Driver::lanes;
  }
  const int team = script_.calls[call].team;
  return other_teams_.try_emplace(team, *other_job_, rank_, script_.teams[team]).first->second;
}

std::unique_ptr<Schedule> Rank::schedule_step(int call, const Part& part) {
  if (part.arguments.operation >= Operation::barrier) return nullptr;
  const Call& called = script_.calls[call];
  // Other arguments may choose the other driver. An alltoallv's differing counts cannot.
  const bool drives_apart = called.dissenter == team_of(call)->member() &&
                            called.pattern() != Pattern::alltoallv && called.seed / 2 % 2 == 0;
  const Membership& team = drives_apart ? team_with_other_driver(call) : *team_of(call);
  const auto span_of = [&](const Extent& extent) {
    return memory_.subspan(extent.offset, extent.bytes);
  };
  Exchange exchange{called.pattern(),    span_of(part.send.extent), span_of(part.receive.extent),
                    part.arguments.root, part.send.layout(),        part.receive.layout(),
                    called.unit};
  if (called.pattern() == Pattern::broadcast && team.member() == exchange.root) {
    exchange.receive =
        span_of({part.send.extent.offset, std::max(part.send.extent.bytes, part.arguments.bytes)});
    exchange.receive_layout = exchange.send_layout;
  }
  node_memory_.kind = memory_of(called.seed, rank_);
  const std::uint64_t lent = stage_.scenario.lends_pages ? hash_of(called.seed, rank_, 1) : 0;
  node_memory_.lending = {(lent & 1) == 0, lent >> 8 | lent >> 12, lent >> 16 | lent >> 18};
  if ((lent & 0b10000) != 0) node_memory_.kind = Memory::Kind::ordinary;
  if (std::ranges::count(called.touches, rank_, &Touch::target) != 0)
    node_memory_.kind = Memory::Kind::symmetric;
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
  if (schedule && script_.calls[call].first_of_sum) vote.arguments.operation = Operation::allreduce;
  if (part.arguments.operation == Operation::leave) {
    RankState running = RankState::running;
    queues_.state.compare_exchange_strong(running, RankState::leaving);
  }
  if (const Claims claims(steps_, progress_->halos()); schedule) {
    claims.check_send(*schedule);
    claims.check_receive(*schedule);
  }
  steps_.add(vote.id.context, team_of(call));
  Step& step = steps_.open(vote, schedule.get());
  if (!schedule) {
    std::array<std::byte, kMaxVoteValues> room;
    Bytes values = part.values;
    if (script_.calls[call].has_wide_sums()) values = widen(values, Scalar::f64, room);
    steps_.start(step, values, one_sided_.mark(), engine_.clock());
    judges_.steps.on_vote(call, member);
  }
  stage_.open_calls[rank_].insert(vote.id);
  requests_[call] = {std::move(schedule), &step, member};
  wake_worker();
  on_enter(call);
}

void Rank::mark_ready(int call, Fraction share) {
  Request& request = requests_.at(call);
  judges_.steps.on_ready(call, request.member, share);
  if (request.ready < share)
    steps_.mark_ready(*request.step, request.ready = share, one_sided_.mark());
  wake_worker();
}

void Rank::start(int call) {
  const Request& request = requests_.at(call);
  if (!request.schedule) return;  // A dissenter's barrier.
  judges_.steps.on_start(call, request.member);
  steps_.start(*request.step, {}, one_sided_.mark(), engine_.clock());
  wake_worker();
}

bool Rank::conclude(int call) {
  if (requests_.at(call).step->state() != Step::State::decided) return false;
  const Request request = std::move(requests_.extract(call).mapped());
  stage_.open_calls[rank_].erase(script_.calls[call].id);
  const VoteMessage& decision = request.step->decision();
  judges_.steps.on_result(call, request.member,
                          decision.header.agreed() ? Result::success : Result::mismatch,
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

bool Rank::withdraw(int call) {
  Step& step = *requests_.at(call).step;
  step.withdraw();
  if (attempt_.posted++ == 0) wake_worker();
  if (!step.has_given_back()) return false;
  const Request request = std::move(requests_.extract(call).mapped());
  steps_.close(*request.step);
  stage_.open_calls[rank_].erase(script_.calls[call].id);
  judges_.steps.on_withdraw(call, request.member);
  return true;
}

void Rank::bid_farewell(int call) {
  VoteHeader farewell = vote_for(script_.calls[call].arguments);
  farewell.id = script_.calls[call].id;
  farewell.arguments.planning = kFarewell;
  steps_.add(farewell.id.context, team_of(call));
  steps_.open(farewell).start({}, one_sided_.mark(), engine_.clock());
  wake_worker();
}

}  // namespace landfall::sim
