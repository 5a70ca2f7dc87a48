#include "collectives.hpp"

#include <fmt/core.h>

#include <utility>

#include "carry.hpp"
#include "runtime.hpp"

namespace landfall::mpi {
namespace {

bool try_to_carry(Runtime& runtime, Pattern pattern, MPI_Comm communicator, const Call& call) {
  try {
    const Team* team = runtime.teams.of(communicator);
    return team != nullptr && carry(runtime.job, *team, runtime.own_world(), pattern, call);
  } catch (const Error& error) {
    if (error.ends_job()) runtime.failure_raised = true;
    throw;
  }
}

}  // namespace

int dispatch(Pattern pattern, MPI_Comm communicator, const std::function<Call(int, int)>& read,
             const std::function<int()>& fall_back) {
  Runtime* runtime = Runtime::current();
  if (runtime == nullptr || communicator == MPI_COMM_NULL) return fall_back();
  int inter = 0;
  // A bad handle has no error handler, and MPI has raised the error elsewhere.
  if (const int status = PMPI_Comm_test_inter(communicator, &inter)) return status;
  bool carried = false;
  const int status = status_of(name_of(pattern), communicator, [&] {
    int rank = 0;
    int size = 0;
    check(PMPI_Comm_rank(communicator, &rank));
    check(PMPI_Comm_size(communicator, &size));
    carried = inter == 0 && try_to_carry(*runtime, pattern, communicator, read(rank, size));
    runtime->tally.count(pattern, carried, rank);
    runtime->keep_mpi_moving();
  });
  return carried || status != MPI_SUCCESS ? status : fall_back();
}

Call alltoall_call(Blocks receive, const void* send, const std::function<Blocks()>& read_send) {
  return {send == MPI_IN_PLACE ? receive : read_send(), std::move(receive)};
}

Call allgather_call(Blocks receive, int rank, const void* send, MPI_Count count,
                    MPI_Datatype type) {
  return {send == MPI_IN_PLACE ? receive.only(rank) : Blocks::even(send, count, type, 1),
          std::move(receive)};
}

Call scatter_call(const std::function<Blocks()>& read_send, const void* receive, MPI_Count count,
                  MPI_Datatype type, int root, int rank, int size) {
  if (root < 0 || root >= size) {
    throw Failure(MPI_ERR_ROOT, fmt::format("the root is {}, of {} ranks", root, size));
  }
  Call call{rank == root ? read_send() : Blocks(), {}, root};
  call.keeps_own_block = rank == root && receive == MPI_IN_PLACE;
  call.receive =
      call.keeps_own_block ? call.send.only(root) : Blocks::even(receive, count, type, 1);
  return call;
}

}  // namespace landfall::mpi
