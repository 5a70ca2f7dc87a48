// What landfall/mpi_progress.h declares. That header needs an MPI's, which this library must not.

#include "api/mpi_progress.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

#include "base/hash.hpp"
#include "base/program_threads.hpp"
#include "landfall/export.h"

namespace landfall {
namespace {

using World = std::weak_ptr<Team::State>;
using WorldSlot = std::shared_ptr<World>;

/// It owns the object. One with a destructor would make every join wait for the loader's lock.
thread_local WorldSlot* next_world = nullptr;

/// The job outlives the step, since a Job on the stack of `main` leaves only later.
void meet_in_finalize(Team::State& world) {
  Session& session = *world.session();
  if (session.has_left() || session.is_forked() || session.is_over()) return;
  try {
    world.vote({.operation = Operation::mpi_finalize});
  } catch (const Error& error) {
    if (error.code() == Code::invalid_argument) return;  // Another thread still uses the job.
    std::fflush(stdout);  // It may say why, and the launcher may end this rank before its exit.
    std::fprintf(stderr, "landfall: rank %d: %s\n", session.rank(), error.what());
    Session::Call call(session, Session::Call::Finishing{});
    call.abort("it called MPI_Finalize, and other ranks made another call of the job");
    call.report();
  }
}

}  // namespace

void note_world(const std::shared_ptr<Team::State>& world) {
  if (const std::unique_ptr<WorldSlot> slot{std::exchange(next_world, nullptr)}) **slot = world;
}

}  // namespace landfall

using landfall::WorldSlot;

extern "C" LANDFALL_API void* lf_mpi_next_job() try {
  const WorldSlot slot = std::make_shared<landfall::World>();
  delete std::exchange(landfall::next_world, new WorldSlot(slot));
  return new WorldSlot(slot);
} catch (const std::bad_alloc&) {
  return nullptr;
}

/// An MPI_Comm is a pointer or an int, and so takes one register.
extern "C" LANDFALL_API int lf_mpi_finalizes(void* /*self*/, int /*key*/, void* job,
                                             void* /*unused*/) try {
  const std::unique_ptr<WorldSlot> slot(static_cast<WorldSlot*>(job));
  if (const auto world = slot ? (*slot)->lock() : nullptr) landfall::meet_in_finalize(*world);
  return 0;
} catch (...) {
  return 0;  // The hook of while_waiting has thrown, or memory is short. Either aborts the job.
}

// The attribute's callbacks for Fortran. That module is linked statically, perhaps into a plugin
// that is unloaded before MPI_Finalize.

extern "C" LANDFALL_API void lf_mpi_keep_loaded(void* function) {
  if (Dl_info found{}; ::dladdr(function, &found) != 0)
    ::dlopen(found.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
}

extern "C" LANDFALL_API void lf_mpi_fortran_finalizes(void* /*self*/, void* /*key*/, void** job,
                                                      void* /*unused*/, int* error) {
  *error = lf_mpi_finalizes(nullptr, 0, *job, nullptr);
}

extern "C" LANDFALL_API void lf_mpi_fortran_copies_nothing(void* /*self*/, void* /*key*/,
                                                           void* /*unused*/, void* /*job*/,
                                                           void* /*copy*/, int* is_copied,
                                                           int* error) {
  *is_copied = *error = 0;
}

extern "C" LANDFALL_API int lf_other_threads_are_parked() try {
  // One look takes the threads in turn, and could miss one that wakes another and then sleeps.
  thread_local std::optional<std::uint64_t> before;
  const std::optional<std::string> parked = landfall::parked_threads({gettid()});
  const auto now = parked ? std::optional(landfall::hash_text(*parked)) : std::nullopt;
  return std::exchange(before, now) == now && now ? 1 : 0;
} catch (const std::exception&) {
  return 0;
}
