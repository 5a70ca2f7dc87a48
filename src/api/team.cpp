#include <fmt/format.h>

#include "api/compound_call.hpp"
#include "api/split.hpp"
#include "api/team_state.hpp"

namespace landfall {

int Team::rank() const noexcept { return state_->membership()->member(); }
int Team::size() const noexcept { return state_->membership()->size(); }

int Team::world_rank(int member) const {
  if (member >= 0 && member < size()) return state_->membership()->members()[member];
  throw Error(Code::invalid_argument,
              fmt::format("`member` is {}, but the team has ranks 0 to {}", member, size() - 1));
}

void Team::barrier() const { state_->vote({.operation = Operation::barrier}); }

void Team::run(const Exchange& exchange) const { state_->exchange(exchange); }

std::uint64_t Team::steps_begun() const { return state_->next_step() - 1; }

void Team::poll_until(const char* name, const std::function<bool()>& done) const {
  Session::Call call(*state_->session(), Session::Call::Finishing{});
  const DeadlockDetector::Wait wait(*state_->detector(), call, DeadlockDetector::Kind::step, name);
  const Timeline::Waiting waiting(call.timeline());
  Time now = clock_now();
  const ActivityLog::Waiting counted(call.activity(), now);
  for (bool ended = false;;) {
    call.await_unlocked([&, look_due = now + kBeatPeriod / 2] {
      for (; !ended && now < look_due; now = clock_now()) ended = done();
    });
    if (ended) return;
    if (!state_->session()->is_over()) wait.look();
  }
}

std::shared_ptr<void> Team::count_as_waiting() const {
  const Timeline& timeline = state_->session()->timeline();
  return timeline.is_on() ? std::make_shared<Timeline::Waiting>(timeline) : nullptr;
}

std::optional<Team> Team::split(int colour, int key) const {
  state_->session()->check_not_forked();
  // Now, since the others would have a team that lacks this rank.
  Workspace room(state_->session()->memory(), sizeof(Slot));
  return state_->run_whole("split", [&]() -> std::optional<Team> {
    CompoundCall call(*state_, {.operation = Operation::split});
    std::vector<int> members =
        find_fellows(rank(), size(), {colour, key},
                     [&](const Exchange& exchange) { call.exchange(call.schedule(exchange)); });
    if (colour < 0) return std::nullopt;
    for (int& member : members) member = world_rank(member);
    return Team(std::make_shared<State>(state_->session(), state_->detector(),
                                        state_->child_context(colour), members, std::move(room)));
  });
}

Team Team::subset(std::span<const int> members, std::uint64_t tag) const {
  return subset(members, tag, false);
}

Team Team::subset(std::span<const int> members, std::uint64_t tag, bool is_unique) const {
  std::vector<int> ranks;
  std::vector<bool> listed(size());
  std::uint64_t name = tag;
  for (const int member : members) {
    if (member < 0 || member >= size() || listed[member]) {
      throw Error(Code::invalid_argument,
                  fmt::format("`members` lists rank {}, but may list each of 0 to {} once", member,
                              size() - 1));
    }
    ranks.push_back(world_rank(member));
    listed[member] = true;
    name = hash_of(name, member);
  }
  if (!listed[rank()]) throw Error(Code::invalid_argument, "`members` does not list the caller");
  return Team(state_->make_named(name, is_unique, ranks));
}

}  // namespace landfall
