#include "mismatch.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace landfall::mpi {

Negotiation::Negotiation(const Call& call, int members, RoundsVote vote)
    : call_(call),
      vote_(vote),
      outgoing_(call.bytes_to_each(members)),
      incoming_(members),
      all_(members) {}

Negotiation::Statement Negotiation::own_statement() const {
  for (int source = 0; source < std::ssize(incoming_); ++source) {
    if (incoming_[source] > call_.room_for(source))
      return {call_.operation, call_.root, source, incoming_[source], call_.room_for(source)};
  }
  return {.operation = call_.operation, .root = call_.root, .rounds = vote_};
}

std::optional<Exchange> Negotiation::next_step() {
  if (++steps_ == 1) return make_exchange(Pattern::alltoall, outgoing_, incoming_);
  if (steps_ > 2) return std::nullopt;
  own_ = {own_statement()};
  own_[0].history = call_.history;
  own_[0].is_on_device = call_.is_on_device;
  return make_exchange(Pattern::allgather, own_, all_);
}

Agreement Negotiation::result() const {
  const int members = static_cast<int>(all_.size());
  const Statement& first = all_.front();
  if (std::ranges::count(all_, first.history, &Statement::history) != members)
    throw Failure(MPI_ERR_OTHER, kPartedWays);
  for (int rank = 1; rank < members; ++rank) {
    if (all_[rank].operation != first.operation) {
      throw Disagreement(MPI_ERR_OTHER, fmt::format("rank 0 calls {}, but rank {} calls {}",
                                                    traits_of(first.operation).name, rank,
                                                    traits_of(all_[rank].operation).name));
    }
    if (all_[rank].root != first.root) {
      throw Disagreement(MPI_ERR_ROOT,
                         fmt::format("rank 0 names root {}, but rank {} names root {}", first.root,
                                     rank, all_[rank].root));
    }
  }
  const auto full = std::ranges::find_if(all_, [](auto& s) { return s.oversized_source >= 0; });
  if (full != all_.end()) {
    throw Disagreement(
        MPI_ERR_TRUNCATE,
        fmt::format("rank {} sends {} bytes to rank {}, which has room for {}",
                    full->oversized_source, full->sent, full - all_.begin(), full->room));
  }
  const auto votes = [&](bool RoundsVote::*yes) {
    return std::ranges::count_if(all_, [&](const Statement& each) { return each.rounds.*yes; });
  };
  int needed = 0;
  for (const Statement& each : all_) needed = std::max(needed, each.rounds.needed);
  return {incoming_, votes(&RoundsVote::is_able) == members ? needed : 0,
          votes(&RoundsVote::can_split) == members,
          std::ranges::any_of(all_, &Statement::is_on_device)};
}

}  // namespace landfall::mpi
