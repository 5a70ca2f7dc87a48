#include "collectives.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "plans.hpp"

namespace workload {

using landfall::Pattern;

Collectives::Collectives(Rank& rank, const Buffers& buffers)
    : rank_(&rank),
      new_plans_(rank.new_sequence(rank.world())),
      buffers_(&buffers),
      send_(&buffers.symmetric().send),
      receive_(&buffers.symmetric().receive) {
  if (rank.options().act != "trip") return;
  pids_.resize(rank.job().size());
  rank.history().call("allgather", rank.world().steps.advance(),
                      [&] { rank.world().team.allgather(std::array{getpid()}, pids_); });
}

void Collectives::run_any(Pattern pattern, Draw& shared) {
  Group* group = rank_->any_group(shared);
  if (group != nullptr) run(*group, Shape(pattern, group->team.size(), rank_->block(), shared));
}

void Collectives::run_full(Pattern pattern, Draw& shared) {
  run(rank_->world(), Shape(pattern, rank_->job().size(), rank_->block(), shared, true));
}

void Collectives::run_behind_started(Draw& shared) {
  Group* group = rank_->any_group(shared);
  if (group == nullptr) return;
  const int members = group->team.size();
  const Shape first(Shape::any_pattern(shared), members, rank_->block(), shared);
  const Shape second(Shape::any_pattern(shared), members, rank_->block(), shared);
  const Buffers::Pair pair = buffers_->any(rank_->own(), first.seed());
  buffers_->verify("held");

  Transfer transfer(*rank_, *group, first, pair);
  const Step step = group->steps.advance();
  transfer.prepare(step);
  std::optional<landfall::Plan> started;
  rank_->history().call("start", step, [&] { started = group->team.start(transfer.exchange()); });
  const auto finish = [&] {
    await_step(*rank_, *started, transfer, step);
    transfer.consume();
  };
  const bool in_order = rank_->own().one_in(4);
  if (in_order) finish();
  try {
    run(*group, second, buffers_->others(pair, rank_->own()));
  } catch (const landfall::Error&) {
    if (!in_order) finish();  // Its verdict counts too.
    throw;
  }
  if (!in_order) finish();
}

void Collectives::run(Group& group, const Shape& shape) {
  try {
    run(group, shape, buffers_->any(rank_->own(), shape.seed()));
  } catch (const landfall::Error&) {
    buffers_->verify("held");
    throw;
  }
}

void Collectives::run(Group& group, const Shape& shape, Buffers::Pair pair) {
  pair.send.verify("held");
  pair.receive.verify("held");

  Transfer transfer(*rank_, group, shape, pair);
  const Step step = group.steps.advance();
  transfer.prepare(step);
  try {
    rank_->history().call_for_value(shape.name(), step, [&] {
      const std::optional tripwire = lay_tripwire(transfer, step);
      run_either_way(group.team, transfer.exchange(), rank_->own());
      return transfer.moves_blocks();
    });
  } catch (const landfall::Error&) {
    transfer.record_remains(step);
    throw;
  }
  transfer.consume();
}

std::optional<Tripwire> Collectives::lay_tripwire(const Transfer& transfer, Step step) {
  if (!rank_->due("trip")) return {};
  const int victim = rank_->options().victim;
  const Transfer::Block block = transfer.received(step).at(rank_->options().source);
  return Tripwire(*block.area, block.range, pids_.at(victim), [this, victim] {
    rank_->mark_acted();
    rank_->history().event("trip", {{"victim", victim}});
  });
}

Range Collectives::prepare_alltoall(std::size_t block_bytes, std::uint64_t tag) {
  const landfall::Job& job = rank_->job();
  receive_->verify("held");
  for (int peer = 0; peer < job.size(); ++peer) {
    const Range block{peer * block_bytes, block_bytes};
    send_->write(block, tag_of(tag, job.rank(), peer));
    receive_->expect(block, tag_of(tag, peer, job.rank()));
  }
  return {0, job.size() * block_bytes};
}

landfall::Plan Collectives::plan_alltoall(Range all) {
  std::optional<landfall::Plan> plan;
  rank_->history().call("plan", rank_->world().steps.advance(), [&] {
    plan = rank_->world().team.plan_alltoall(send_->bytes(all), receive_->bytes(all));
  });
  return std::move(plan).value();
}

void Collectives::run_plan_behind_put(Draw& shared) {
  landfall::Job& job = rank_->job();
  History& history = rank_->history();
  const std::size_t bytes = shared.size(rank_->block());
  landfall::Plan plan = plan_alltoall(prepare_alltoall(bytes, shared.next()));
  const int target = rank_->own().member(job.size());
  std::byte* my_block = receive_->bytes({job.rank() * bytes, bytes}).data();
  history.call("put", [&] { job.put(my_block, std::vector<std::byte>(bytes), target); });
  history.call("fence", [&] { job.fence(target); });
  history.call("start", new_plans_.advance(), [&] { plan.start(); });
  history.call("wait", new_plans_.current(), [&] { plan.wait(); });
  receive_->verify("block");
}

void Collectives::abandon_plan() {
  landfall::Plan plan = plan_alltoall({0, static_cast<std::size_t>(rank_->job().size())});
  if (rank_->own().one_in(2)) rank_->history().call("release", [&] { plan.release(); });
}

void Collectives::stream_plan(Draw& shared, const std::function<void(Draw&)>& meanwhile) {
  History& history = rank_->history();
  Group& group = shared.one_in(2) ? rank_->world() : rank_->column();
  const bool full = shared.one_in(2);
  const Pattern pattern = shared.one_in(2) ? Pattern::alltoall : Shape::any_pattern(shared);
  buffers_->verify("held");
  const Shape shape(pattern, group.team.size(), rank_->block(), shared, full);
  Transfer transfer(*rank_, group, shape, buffers_->mostly_unreachable(rank_->own()));
  std::optional<landfall::Plan> plan;
  history.call("plan", group.steps.advance(), [&] { plan = group.team.plan(transfer.exchange()); });
  Sequence steps = rank_->new_sequence(group);
  for (std::uint64_t left = shared.size(4); left > 0; --left) {
    prepare_in_slabs(*rank_, *plan, transfer, steps.advance());
    if (shared.one_in(3)) meanwhile(shared);
    history.call("start", steps.current(), [&] { plan->start(); });
    await_step(*rank_, *plan, transfer, steps.current());
    transfer.consume();
  }
}

void Collectives::withdraw_plan(Draw& shared, bool in_slabs) {
  constexpr std::uint64_t kLongestDelayMicroseconds = 20'000;
  History& history = rank_->history();
  Draw& own = rank_->own();
  const std::uint32_t plan_number = rank_->count_sequence();
  Group* group = rank_->any_group(shared);
  if (group == nullptr || group->team.size() == 1) return;
  const int members = group->team.size();
  const bool full = shared.one_in(2);
  const Pattern pattern = full ? Pattern::alltoall : Shape::any_pattern(shared);
  buffers_->verify("held");
  const Shape shape(pattern, members, rank_->block(), shared, full);
  Transfer transfer(*rank_, *group, shape, buffers_->any(own, shape.seed()));
  std::optional<landfall::Plan> plan;
  history.call("plan", group->steps.advance(),
               [&] { plan = group->team.plan(transfer.exchange()); });
  Sequence steps = rank_->join_sequence(plan_number, *group);
  for (std::uint64_t left = shared.below(3); left > 0; --left) {
    transfer.prepare(steps.advance());
    history.call("start", steps.current(), [&] { plan->start(); });
    history.call("wait", steps.current(), [&] { plan->wait(); });
    transfer.consume();
  }

  if (in_slabs) {
    prepare_in_slabs(*rank_, *plan, transfer, steps.advance());
  } else {
    transfer.prepare(steps.advance());
    if (!own.one_in(4)) history.call("release", [&] { plan->release(); });
  }
  if (shared.one_in(2)) rank_->barrier(*group);
  const int place = (group->team.rank() + shared.member(members)) % members;
  const bool withdraws = static_cast<std::uint64_t>(place) < shared.size(members - 1);
  if (withdraws || own.one_in(members)) {
    std::this_thread::sleep_for(std::chrono::microseconds(own.size(kLongestDelayMicroseconds)));
  }
  if (withdraws) {
    history.call("withdraw", [&] { plan.reset(); });
    history.event("withdrawn", {{"whole", transfer.whole()}});
  } else {
    expect_mismatch(steps.current(), [&] {
      plan->start();
      plan->wait();
    });
  }
  transfer.discard("mismatch");
  transfer.give_back_send("mismatch");
  try {
    rank_->barrier(*group);
  } catch (const landfall::Error&) {
    buffers_->verify("held");
    throw;
  }
}

void Collectives::expect_mismatch(Step step, const std::function<void()>& call) {
  try {
    rank_->history().call("mismatch", step, call);
  } catch (const landfall::Error& error) {
    if (error.code() != landfall::Code::mismatch) throw;
  }
}

void Collectives::run_and_look_elsewhere(Draw& shared) {
  landfall::Job& job = rank_->job();
  History& history = rank_->history();
  Area& send = *send_;
  Area& receive = *receive_;
  const std::size_t bytes = shared.size(rank_->block());
  const auto block = [&](int peer) { return Range{peer * bytes, bytes}; };
  const std::uint64_t tag = shared.next();
  const Range all = prepare_alltoall(bytes, tag);
  history.call_for_value("alltoall", rank_->world().steps.advance(), [&] {
    job.world().alltoall(send.bytes(all), receive.bytes(all));
    return true;
  });

  const int source = rank_->own().member(job.size());
  const int target = rank_->own().member(job.size());
  Area seen(history, bytes);
  seen.expect(seen.all(), tag_of(tag, source, target));
  history.call(
      "get", [&] { job.get(seen.bytes(seen.all()), receive.bytes(block(source)).data(), target); });
  seen.verify("elsewhere");
  receive.verify("block");
  rank_->barrier(rank_->world());
}

void Collectives::run_mismatch(Draw& shared) {
  Group* group = rank_->any_group(shared);
  if (group == nullptr || group->team.size() == 1) return;
  const int members = group->team.size();
  const bool mistaken = shared.member(members) == group->team.rank();
  const Shape shape(Shape::any_pattern(shared), members, rank_->block(), shared);
  const Buffers::Pair pair = buffers_->any(rank_->own(), shape.seed());
  pair.send.verify("held");
  pair.receive.verify("held");

  Transfer transfer(*rank_, *group, mistaken ? shape.mistaken(members, shared) : shape, pair);
  const Step step = group->steps.advance();
  transfer.prepare(step);
  expect_mismatch(step, [&] { run_either_way(group->team, transfer.exchange(), rank_->own()); });
  transfer.discard("mismatch");
  transfer.give_back_send("mismatch");
}

void Collectives::allocate_and_free() {
  landfall::Buffer<char> buffer;
  rank_->history().call("allocate", rank_->world().steps.advance(),
                        [&] { buffer = rank_->job().allocate<char>(rank_->own().size(20000)); });
  const auto zeros = static_cast<std::size_t>(std::ranges::count(buffer, 0));
  rank_->history().compared("zeroed", buffer.size(), buffer.size() - zeros);
  std::ranges::fill(buffer, 1);
}

}  // namespace workload
