#include "mismatch.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace landfall::mpi {
namespace {

/// One rank's view of the call.
struct Statement {
  Operation operation = Operation::alltoall;
  int root = 0;
  int oversized_source = -1;  ///< A member that sends this rank more than it has room for.
  std::uint64_t sent = 0;
  std::uint64_t room = 0;
  RoundsVote rounds = {};
};

Statement own_statement(const Call& call, const std::vector<std::uint64_t>& incoming) {
  for (int source = 0; source < std::ssize(incoming); ++source) {
    if (incoming[source] > call.room_for(source)) {
      return {call.operation, call.root, source, incoming[source], call.room_for(source)};
    }
  }
  return {call.operation, call.root};
}

}  // namespace

Agreement agree(const Team& team, const Call& call, RoundsVote vote) {
  std::vector<std::uint64_t> incoming(team.size());
  team.alltoall(call.bytes_to_each(team.size()), incoming);
  std::vector<Statement> all(team.size());
  Statement own = own_statement(call, incoming);
  own.rounds = vote;
  team.allgather(std::array{own}, all);

  const Statement& first = all.front();
  for (int rank = 1; rank < team.size(); ++rank) {
    if (all[rank].operation != first.operation) {
      throw Failure(MPI_ERR_OTHER, fmt::format("rank 0 calls {}, but rank {} calls {}",
                                               traits_of(first.operation).name, rank,
                                               traits_of(all[rank].operation).name));
    }
    if (all[rank].root != first.root) {
      throw Failure(MPI_ERR_ROOT, fmt::format("rank 0 names root {}, but rank {} names root {}",
                                              first.root, rank, all[rank].root));
    }
  }
  const auto full = std::ranges::find_if(all, [](auto& s) { return s.oversized_source >= 0; });
  if (full != all.end()) {
    throw Failure(MPI_ERR_TRUNCATE,
                  fmt::format("rank {} sends {} bytes to rank {}, which has room for {}",
                              full->oversized_source, full->sent, full - all.begin(), full->room));
  }
  const auto votes = [&](bool RoundsVote::*yes) {
    return std::ranges::count_if(all, [&](const Statement& each) { return each.rounds.*yes; });
  };
  return {std::move(incoming),
          votes(&RoundsVote::is_able) == team.size() && votes(&RoundsVote::wants) > 0,
          votes(&RoundsVote::can_split) == team.size()};
}

}  // namespace landfall::mpi
