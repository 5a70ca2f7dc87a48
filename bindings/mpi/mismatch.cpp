#include "mismatch.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <vector>

#include "tally.hpp"

namespace landfall::mpi {
namespace {

/// One rank's view of the call.
struct Statement {
  Pattern pattern = Pattern::alltoall;
  int root = 0;
  int oversized_source = -1;  ///< A member that sends this rank more than it has room for.
  std::uint64_t sent = 0;
  std::uint64_t room = 0;
};

/// The bytes that each member sends to this rank.
std::vector<std::uint64_t> incoming_sizes(const Team& team, const Call& call) {
  std::vector<std::uint64_t> outgoing = call.send.sizes();
  outgoing.resize(team.size(), outgoing.size() == 1 ? outgoing.front() : 0);
  std::vector<std::uint64_t> incoming(team.size());
  team.alltoall(outgoing, incoming);
  return incoming;
}

Statement own_statement(const Team& team, Pattern pattern, const Call& call) {
  const std::vector<std::uint64_t> incoming = incoming_sizes(team, call);
  const std::vector<std::uint64_t>& room = call.receive.sizes();
  for (int block = 0; block < std::ssize(room); ++block) {
    const int source = is_scatter(pattern) ? call.root : block;
    if (incoming[source] > room[block]) {
      return {pattern, call.root, source, incoming[source], room[block]};
    }
  }
  return {pattern, call.root};
}

}  // namespace

void require_that_mpi_can_finish(const Team& team, Pattern pattern, const Call& call) {
  std::vector<Statement> all(team.size());
  team.allgather(std::array{own_statement(team, pattern, call)}, all);

  const Statement& first = all.front();
  for (int rank = 1; rank < team.size(); ++rank) {
    if (all[rank].pattern != first.pattern) {
      throw Failure(MPI_ERR_OTHER,
                    fmt::format("rank 0 calls {}, but rank {} calls {}", name_of(first.pattern),
                                rank, name_of(all[rank].pattern)));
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
}

}  // namespace landfall::mpi
