#include "progress.hpp"

#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "base/scope_exit.hpp"

namespace landfall::mpi {
namespace {

/// This seldom, since a probe may yield the core.
constexpr unsigned kTicksPerProbe = 64;

thread_local bool is_background = false;

}  // namespace

void Progress::note_ended(int count) {
  int seen = pending_.load(std::memory_order_relaxed);
  while (
      seen > 0 && count > 0 &&
      !pending_.compare_exchange_weak(seen, std::max(seen - count, 0), std::memory_order_relaxed)) {
  }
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
  sigdelset(&all, SIGSEGV);  // shmem_init holds other threads in its handler while statics move.
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const ScopeExit unblocks([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  return std::async(std::launch::async, [name, body = std::move(work)] {
    pthread_setname_np(pthread_self(), name);
    is_background = true;
    body();
  });
}

}  // namespace landfall::mpi
