#include <cstring>

#include "runtime.hpp"
#include "shmem.h"
#include "symmetric.hpp"

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

int shmem_my_pe() {
  return guarded(__func__, [] { return job().rank(); });
}

int shmem_n_pes() {
  return guarded(__func__, [] { return job().size(); });
}

int _my_pe() { return shmem_my_pe(); }
int _num_pes() { return shmem_n_pes(); }

void shmem_query_initialized(int* initialized) { *initialized = is_initialized() ? 1 : 0; }

void shmem_query_thread(int* provided) { *provided = SHMEM_THREAD_MULTIPLE; }

int shmem_pe_accessible(int pe) {
  return pe >= 0 && pe < shmem_n_pes() && runs_this_executable(pe) ? 1 : 0;
}

// The heap is symmetric between different executables too.
int shmem_addr_accessible(const void* addr, int pe) {
  return guarded(__func__, [&] {
    if (pe < 0 || pe >= job().size()) return 0;
    return is_symmetric(addr, 1, pe) || is_same_constant(addr, 1, pe) ? 1 : 0;
  });
}

void* shmem_ptr(const void* dest, int pe) { return shmem_team_ptr(SHMEM_TEAM_WORLD, dest, pe); }

// A PE may not store to another's memory: only the engine does.
void* shmem_team_ptr(shmem_team_t team, const void* dest, int pe) {
  const bool mine = pe >= 0 && pe == shmem_team_my_pe(team);
  return mine && shmem_addr_accessible(dest, shmem_my_pe()) != 0 ? const_cast<void*>(dest)
                                                                 : nullptr;
}

void shmem_info_get_version(int* major, int* minor) {
  *major = SHMEM_MAJOR_VERSION;
  *minor = SHMEM_MINOR_VERSION;
}

void shmem_info_get_name(char* name) {
  std::memcpy(name, SHMEM_VENDOR_STRING, sizeof(SHMEM_VENDOR_STRING));
}

// The specification leaves this call to profilers, and asks the library to return at once.
void shmem_pcontrol(int /*level*/, ...) {}
