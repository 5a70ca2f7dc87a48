#include "dispatch.hpp"

#include <fmt/core.h>

#include "runtime.hpp"

namespace landfall::mpi {
namespace {

std::uint64_t bytes_sent(const Call& call, int members) {
  std::uint64_t bytes = 0;
  for (int member = 0; member < members; ++member) bytes += call.bytes_to(member);
  return bytes;
}

/// Leaves the outcome in `sample`. Every member comes to the same one, and only device memory takes
/// messages for that.
void try_to_carry(Runtime& runtime, Function function, MPI_Comm communicator, bool is_inter,
                  MPI_Request* handle, const std::function<Call(Member)>& read, Sample& sample) {
  const std::shared_ptr<Communicator> shared = is_inter ? nullptr : runtime.teams.of(communicator);
  if (!shared || (shared->is_of_session && function.form != Form::blocking)) {
    int rank = 0;
    check(PMPI_Comm_rank(communicator, &rank));
    sample.counts = rank == 0;
    sample.outcome = is_inter ? Outcome::inter : Outcome::without_team;
    return;
  }
  const Member member{shared->series.team.rank(), shared->series.team.size()};
  Call call = read(member);
  runtime.size_rule.mark(call, *shared);
  call.is_on_device = call.send.is_on_device() || call.receive.is_on_device();
  sample.counts = member.rank == 0;
  if (runtime.options.report) sample.sent_bytes = bytes_sent(call, member.size);

  if (runtime.options.leaves(call.operation)) {
    sample.outcome = Outcome::chosen;
  } else if (runtime.size_rule.leaves(call, shared)) {
    sample.outcome = Outcome::too_small;
  } else if (function.form == Form::blocking) {
    const std::shared_ptr<void> watched = runtime.size_rule.watch(call, *shared);
    Transfer transfer(runtime.job, runtime.scratch, runtime.packer, std::move(call));
    if (transfer.run(shared->series, runtime.progress)) return runtime.record(sample);
    sample.outcome = Outcome::on_device;
  } else if (call.is_on_device) {
    // The members could agree only later, when MPI may have begun other collectives on some.
    throw Failure(MPI_ERR_BUFFER,
                  fmt::format("a buffer is in a GPU's device memory, which only a blocking call "
                              "hands on to MPI: set LANDFALL_MPI_LEAVE={}",
                              traits_of(call.operation).name));
  } else {
    if (handle == nullptr) throw Failure(MPI_ERR_ARG, "the request is a null pointer");
    *handle = runtime.requests.add(std::make_unique<Request>(
        runtime, shared, std::move(call), sample, function.form == Form::persistent));
  }
}

}  // namespace

int dispatch(Function function, MPI_Comm communicator, MPI_Request* request,
             const std::function<Call(Member)>& read, const std::function<int()>& leave_to_mpi) {
  Runtime* runtime = Runtime::current();
  if (runtime == nullptr || communicator == MPI_COMM_NULL) return leave_to_mpi();
  int inter = 0;
  // A bad handle has no error handler, and MPI has raised the error elsewhere.
  if (const int status = PMPI_Comm_test_inter(communicator, &inter)) return status;
  if (runtime->teams.is_of_file_layer(communicator)) return leave_to_mpi();

  Sample sample{function.index};
  int status = status_of(kCalls.at(function.index).name.data(), communicator, [&] {
    try_to_carry(*runtime, function, communicator, inter != 0, request, read, sample);
  });
  if (status != MPI_SUCCESS || sample.outcome == Outcome::carried) return status;

  status = leave_to_mpi();
  if (status != MPI_SUCCESS && sample.outcome == Outcome::too_small)
    runtime->size_rule.note_failure(status, runtime->teams.of(communicator));
  if (function.form == Form::non_blocking && status == MPI_SUCCESS) {
    runtime->progress.note_begun(*request);
    if (sample.outcome == Outcome::too_small)
      runtime->size_rule.note_begun(*request, *runtime->teams.of(communicator));
  }
  runtime->record(sample);
  return status;
}

}  // namespace landfall::mpi
