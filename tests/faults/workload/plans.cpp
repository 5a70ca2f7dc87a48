#include "plans.hpp"

#include <csignal>
#include <thread>

namespace workload {

using landfall::Pattern;

void run_either_way(const landfall::Team& team, const landfall::Exchange& exchange, Draw& own) {
  if (own.one_in(4)) return team.start(exchange).wait();
  team.run(exchange);
}

void prepare_in_slabs(Rank& rank, landfall::Plan& plan, Transfer& transfer, Step step) {
  constexpr std::uint64_t kLongestSlabMicroseconds = 8000;
  const int slabs = static_cast<int>(rank.own().size(6));
  for (int done = 1; done < slabs; ++done) {
    transfer.prepare_slab(step, done - 1, slabs);
    rank.history().call("ready", [&] { plan.ready(done, slabs); });
    if (done + 1 < slabs && rank.due("trip")) {
      rank.mark_acted();
      rank.history().event("trip");
      std::raise(SIGSTOP);
    }
    rank.act_if_due();
    std::this_thread::sleep_for(
        std::chrono::microseconds(rank.own().size(kLongestSlabMicroseconds)));
  }
  transfer.prepare_slab(step, slabs - 1, slabs);
}

void await_step(Rank& rank, landfall::Plan& plan, const Transfer& transfer, Step step) {
  const bool polls = rank.own().one_in(4);
  try {
    rank.history().call_for_value(polls ? "test" : "wait", step, [&] {
      if (!polls) plan.wait();
      while (polls && !plan.test()) std::this_thread::sleep_for(std::chrono::microseconds(300));
      return transfer.moves_blocks();
    });
  } catch (const landfall::Error&) {
    transfer.record_remains(step);
    throw;
  }
}

Plans::Plans(Rank& rank, Draw shared) : rank_(&rank) {
  add(rank.world(), Pattern::alltoall, Memory::symmetric, Memory::symmetric, shared);
  add(rank.row(), Pattern::alltoallv, Memory::symmetric, Memory::symmetric, shared);
  add(rank.column(), Pattern::allgather, Memory::engine_private, Memory::engine_private, shared);
  const auto unreachable = [&] {
    return rank.own().one_in(4) ? Memory::engine_private : Memory::ordinary;
  };
  add(rank.world(), Pattern::alltoall, unreachable(), unreachable(), shared);
}

void Plans::add(Group& group, Pattern pattern, Memory from, Memory into, Draw& shared) {
  const int members = group.team.size();
  Area& send = rank_->new_area(from, Side::area_bytes(members, rank_->block()));
  Area& receive = rank_->new_area(into, send.all().bytes);
  const Shape shape(pattern, members, rank_->block(), shared);
  entries_.push_back(
      {Transfer(*rank_, group, shape, {send, receive}), rank_->new_sequence(group), &receive});
  Entry& entry = entries_.back();
  rank_->history().call("plan", group.steps.advance(),
                        [&] { entry.plan = group.team.plan(entry.transfer.exchange()); });
}

void Plans::run(Draw& shared, const std::function<void()>& meanwhile) {
  for (Entry& entry : entries_) {
    if (!shared.one_in(3)) start(entry);
  }
  meanwhile();
  const std::size_t first = rank_->own().below(entries_.size());
  for (std::size_t turn = 0; turn < entries_.size(); ++turn) {
    Entry& entry = entries_[(first + turn) % entries_.size()];
    if (!entry.started) continue;
    finish(entry);
    entry.released = rank_->own().below(4) != 0;
    if (entry.released) rank_->history().call("release", [&] { entry.plan->release(); });
  }
}

void Plans::start(Entry& entry) {
  if (!entry.released) entry.receive->verify("held");
  const Step step = entry.steps.advance();
  entry.transfer.prepare(step);
  rank_->history().call("start", step, [&] { entry.plan->start(); });
  entry.started = true;
}

void Plans::finish(Entry& entry) {
  rank_->leave_if_due();
  entry.started = false;
  await_step(*rank_, *entry.plan, entry.transfer, entry.steps.current());
  entry.transfer.consume();
}

void Plans::collect_verdicts() {
  for (Entry& entry : entries_) {
    try {
      if (entry.started) finish(entry);
    } catch (const landfall::Error&) {
      continue;  // The history has it.
    }
  }
}

}  // namespace workload
