#include <fmt/format.h>

#include <numeric>

#include "api/team_state.hpp"
#include "base/reduce.hpp"

namespace landfall {
namespace {

/// Each member reduces one slice of everybody's values, in rank order, and sends the result to all.
void reduce_in_slices(Team::State& team, std::span<std::byte> values, const Arguments& arguments) {
  const auto members = static_cast<std::uint64_t>(team.membership().size());
  const std::size_t element = size_of(arguments.scalar);
  const std::uint64_t count = values.size() / element;
  // Slices smaller than a datagram would only add datagrams.
  const std::uint64_t slice = std::max(divide_up(count, members), kStagingBytes / element);
  std::vector<std::uint64_t> slices(members);
  for (std::uint64_t i = 0; i * slice < count; ++i) slices[i] = std::min(slice, count - i * slice);
  const std::uint64_t mine = slices[team.membership().member()];
  const std::vector<std::uint64_t> shares(members, mine);

  Memory& memory = team.session()->memory();
  const Lease lease(memory, mine * members * element);
  const std::span<std::byte> gathered(memory.base() + lease.offset(), mine * members * element);
  team.exchange({Pattern::alltoallv, values, gathered, 0, {slices}, {shares}, element}, arguments);
  const std::span<std::byte> total = gathered.first(mine * element);
  for (std::uint64_t i = 1; i < members; ++i) {
    reduce_into(total.data(), gathered.subspan(i * total.size(), total.size()), arguments.scalar,
                arguments.reduction);
  }
  team.exchange({Pattern::allgatherv, total, values, 0, {}, {slices}, element}, arguments);
}

}  // namespace

int Team::rank() const noexcept { return state_->membership().member(); }
int Team::size() const noexcept { return state_->membership().size(); }

int Team::world_rank(int member) const {
  if (member >= 0 && member < size()) return state_->membership().members()[member];
  throw Error(Code::invalid_argument,
              fmt::format("`member` is {}, but the team has ranks 0 to {}", member, size() - 1));
}

void Team::barrier() const { state_->vote({.operation = Operation::barrier}); }

void Team::run(const Exchange& exchange) const { state_->exchange(exchange); }

void Team::allreduce(void* values, std::size_t count, Scalar type, Reduction reduction) const {
  if (type > Scalar::f64 || reduction > Reduction::max) {
    throw Error(Code::invalid_argument,
                "allreduce: `type` or `reduction` is none of the known ones");
  }
  if ((values == nullptr && count != 0) || count > SIZE_MAX / 16) {
    throw Error(Code::invalid_argument, "allreduce: `values` is null, or `count` is impossible");
  }
  const std::span bytes(static_cast<std::byte*>(values), count * size_of(type));
  const Arguments arguments{Operation::allreduce, 0, type, reduction, 0, bytes.size()};
  if (bytes.size() <= kMaxVoteValues) return state_->vote(arguments, bytes);
  reduce_in_slices(*state_, bytes, arguments);
}

std::optional<Team> Team::split(int colour, int key) const {
  struct Wish {
    int colour;
    int key;
  };
  const std::array<Wish, 1> mine = {{{colour, key}}};
  std::vector<Wish> wishes(size());
  state_->exchange(make_exchange(Pattern::allgather, mine, wishes),
                   Arguments{.operation = Operation::split});
  if (colour < 0) return std::nullopt;

  std::vector<int> members;
  for (int member = 0; member < size(); ++member) {
    if (wishes[member].colour == colour) members.push_back(member);
  }
  std::ranges::stable_sort(members, {}, [&](int member) { return wishes[member].key; });
  for (int& member : members) member = world_rank(member);
  return Team(std::make_shared<State>(state_->session(), state_->child_context(colour), members));
}

Team Team::subset(std::span<const int> members, std::uint64_t tag) const {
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
  std::uint64_t context = 0;
  {
    const Session::Call call(*state_->session());
    context = state_->named_context(name);
  }
  return Team(std::make_shared<State>(state_->session(), context, ranks));
}

}  // namespace landfall
