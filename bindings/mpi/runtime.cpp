#include "runtime.hpp"

#include <fmt/chrono.h>

#include <chrono>
#include <cstdio>
#include <thread>

#include "base/clock.hpp"
#include "base/silence.hpp"
#include "failure.hpp"
#include "landfall/last_flush.hpp"
#include "landfall/mpi.hpp"
#include "landfall/pe.hpp"
#include "settings/settings.hpp"

namespace landfall::mpi {
namespace {

/// Collectives use private memory only.
constexpr std::size_t kLeastHeapBytes = 4096;

// Never deleted: exit() without MPI_Finalize does not wait for other ranks.
std::atomic<Runtime*> instance = nullptr;
std::atomic<bool> running = false;

/// A copy of MPI_COMM_WORLD. A rank without this library never asks for one, hence the deadline.
MPI_Comm duplicate_world() {
  const std::chrono::duration<double> limit = settings_from_environment().startup_timeout;
  Silence waited(clock_now());           // A suspension of the job does not count.
  static MPI_Comm copy = MPI_COMM_NULL;  // MPI may write it after the deadline.
  MPI_Request request = MPI_REQUEST_NULL;
  check(PMPI_Comm_idup(MPI_COMM_WORLD, &copy, &request));
  for (int done = 0;; std::this_thread::yield()) {
    check(PMPI_Test(&request, &done, MPI_STATUS_IGNORE));
    if (done != 0) return copy;
    if (waited.look(clock_now()) > limit) {
      throw Error(Code::startup, fmt::format("not every rank joined within {:g} s. Is "
                                             "liblandfall_mpi loaded on all of them?",
                                             limit.count()));
    }
  }
}

}  // namespace

Runtime::Runtime(MPI_Comm own_world)
    : options(Options::from_environment(own_world)),
      own_self(own_world),
      job(join(own_world), options.least_block_bytes != 0 ? SizeRule::kHeapBytes : kLeastHeapBytes),
      packer(own_world),
      progress(own_world, job.world()),
      own_world_(own_world) {
  check(PMPI_Comm_set_errhandler(own_world, MPI_ERRORS_RETURN));
  job.while_waiting([this] { progress.probe(); });
}

void Runtime::start() {
  instance = new Runtime(duplicate_world());
  running = true;
}

void Runtime::stop() {
  if (!running.exchange(false)) return;
  Runtime& runtime = *instance;
  runtime.fault_watch_.stop();
  runtime.requests.stop_watching();
  runtime.size_rule.stop_watching();
  if (job_failure_raised()) return;
  // Leaving comes first, since it fails the calls of ranks that still expect this one.
  try {
    detail::note_preload_leaving();
    runtime.job.leave();
  } catch (const Error&) {
    const detail::GlobalExit* pe = detail::pe_global_exit();
    if (pe != nullptr && pe->limit_mpi_finalize()) return;
    throw;
  }
  if (runtime.options.report) {
    const std::string text = runtime.report_.text(runtime.own_world_);
    if (runtime.job.rank() == 0) std::fputs(text.c_str(), stderr);
  }
}

Runtime* Runtime::current() { return running ? instance.load() : nullptr; }

Runtime* Runtime::latest() { return instance; }

}  // namespace landfall::mpi
