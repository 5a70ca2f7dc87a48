#include "progress.hpp"

#include <pthread.h>

#include <csignal>

#include "base/scope_exit.hpp"

namespace landfall::mpi {
namespace {

/// This seldom, since a probe may yield the core.
constexpr unsigned kTicksPerProbe = 64;

thread_local bool is_background = false;

}  // namespace

void Progress::note_begun(MPI_Request request) noexcept try {
  if (request == MPI_REQUEST_NULL) return;
  const std::scoped_lock lock(mutex_);
  requests_.insert(request);
  request_count_ = requests_.size();
} catch (const std::bad_alloc&) {
  // It then moves at the slower pace.
}

void Progress::note_ended(std::span<const MPI_Request> requests) {
  if (requests.empty()) return;
  const std::scoped_lock lock(mutex_);
  for (MPI_Request request : requests) requests_.erase(request);
  request_count_ = requests_.size();
}

bool Progress::is_pending(MPI_Request request) {
  const std::scoped_lock lock(mutex_);
  return requests_.contains(request);
}

void Progress::probe() {
  if (is_background) return;
  int found = 0;
  PMPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, idle_, &found, MPI_STATUS_IGNORE);
}

void Progress::tick() {
  if (++ticks_ % kTicksPerProbe == 0 || mpi_is_busy()) probe();
}

void Progress::run(const Team& team, const Exchange& exchange) {
  if (mpi_is_busy()) {
    Plan step = team.start(exchange);
    await_carried("collective", [&] { return step.test(); });
  } else {
    team.run(exchange);
    tick();
  }
}

std::future<void> Progress::in_background(const char* name, std::function<void()> work) {
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  sigdelset(&all, SIGSEGV);  // Blocked, it would kill without running any handler.
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const ScopeExit unblocks([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  return std::async(std::launch::async, [name, body = std::move(work)] {
    pthread_setname_np(pthread_self(), name);
    is_background = true;
    body();
  });
}

}  // namespace landfall::mpi
