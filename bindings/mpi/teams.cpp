#include "teams.hpp"

#include <algorithm>
#include <memory>
#include <numeric>
#include <vector>

#include "failure.hpp"

namespace landfall::mpi {
namespace {

using Attribute = std::optional<Team>;

int delete_attribute(MPI_Comm /*communicator*/, int /*key*/, void* attribute, void* /*state*/) {
  delete static_cast<Attribute*>(attribute);
  return MPI_SUCCESS;
}

/// MPI_UNDEFINED stands for a process of another job, such as a spawned one.
std::vector<int> world_ranks_of(MPI_Comm communicator) {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Group world = MPI_GROUP_NULL;
  int size = 0;
  check(PMPI_Comm_size(communicator, &size));
  check(PMPI_Comm_group(communicator, &group));
  check(PMPI_Comm_group(MPI_COMM_WORLD, &world));
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  std::vector<int> world_ranks(size);
  check(PMPI_Group_translate_ranks(group, size, ranks.data(), world, world_ranks.data()));
  check(PMPI_Group_free(&group));
  check(PMPI_Group_free(&world));
  return world_ranks;
}

}  // namespace

Teams::Teams(Job& job) : job_(job) {
  check(PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, delete_attribute, &key_, nullptr));
}

const std::optional<Team>& Teams::of(MPI_Comm communicator) {
  Attribute* known = nullptr;
  int found = 0;
  check(PMPI_Comm_get_attr(communicator, key_, static_cast<void*>(&known), &found));
  if (found != 0) return *known;

  auto attribute = std::make_unique<Attribute>(make(communicator));
  check(PMPI_Comm_set_attr(communicator, key_, attribute.get()));
  return *attribute.release();
}

std::optional<Team> Teams::make(MPI_Comm communicator) {
  if (communicator == MPI_COMM_WORLD) return job_.world();
  const std::vector<int> members = world_ranks_of(communicator);
  if (std::ranges::count(members, MPI_UNDEFINED) > 0) return std::nullopt;

  // The first member names the team. A blocking broadcast would wait for a paused rank for ever.
  std::uint64_t name = made_++ * job_.size() + job_.rank();
  MPI_Request request = MPI_REQUEST_NULL;
  check(PMPI_Ibcast(&name, 1, MPI_UINT64_T, 0, communicator, &request));
  for (int done = 0; done == 0; job_.check()) check(PMPI_Test(&request, &done, MPI_STATUS_IGNORE));
  return job_.world().subset(members, name);
}

}  // namespace landfall::mpi
