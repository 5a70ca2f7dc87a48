// The calls that start and end OpenSHMEM. They bring all other parts up, and nothing calls them.
#include <atomic>

#include "environment.hpp"
#include "heap.hpp"
#include "runtime.hpp"
#include "shmem.h"
#include "symmetric.hpp"
#include "teams.hpp"

namespace landfall::shmem {
namespace {

std::atomic<int> nested_inits = 0;

void start() {
  // Not in shmem_finalize, since programs read their blocks after it.
  forget_teams();
  forget_blocks();

  join({.default_bytes = wanted_heap_bytes()});
  if (job().rank() == 0) print_requested_information();
  expose_variables();
  start_watcher();
}

void initialize(const char* call) {
  guarded(call, [] {
    if (!is_initialized()) return start();
    ++nested_inits;
  });
}

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

void shmem_init() { initialize(__func__); }

int shmem_init_thread(int /*requested*/, int* provided) {
  initialize(__func__);
  if (provided != nullptr) shmem_query_thread(provided);
  return 0;
}

void start_pes(int /*npes*/) {
  if (!is_initialized()) initialize(__func__);
}

void shmem_finalize() {
  park_if_another_thread_exits();  // Or main would go on to the exit handlers.
  if (!is_member()) return;        // Programs register this call with atexit.
  guarded(__func__, [] {
    if (nested_inits == 0) return leave();
    job().world().barrier();
    --nested_inits;
  });
}

void shmem_global_exit(int status) { exit_everywhere(status); }
