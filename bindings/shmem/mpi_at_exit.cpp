#include "mpi_at_exit.hpp"

#include <dlfcn.h>

#include <atomic>
#include <cstdint>

#include "base/program_threads.hpp"

namespace landfall::shmem {
namespace {

/// This library is built for no MPI. Every parameter is an integer or a pointer.
template <class... Arguments>
bool call_mpi(const char* name, Arguments... arguments) {
  void* function = dlsym(RTLD_DEFAULT, name);
  return function != nullptr &&
         reinterpret_cast<int (*)(Arguments...)>(function)(arguments...) == 0;
}

bool answers_yes(const char* query) {
  int answer = 0;
  return call_mpi(query, &answer) && answer != 0;
}

/// Of the two binary interfaces that the preload serves too, or 0.
std::uintptr_t comm_self() {
  constexpr std::uintptr_t kOfMpich = 0x44000001;
  if (dlsym(RTLD_DEFAULT, "MPIR_Dup_fn") != nullptr) return kOfMpich;
  return reinterpret_cast<std::uintptr_t>(dlsym(RTLD_DEFAULT, "ompi_mpi_comm_self"));
}

}  // namespace

bool is_mpi_running() { return answers_yes("PMPI_Initialized") && !answers_yes("PMPI_Finalized"); }

bool has_mpi_ended() {
  constexpr std::int32_t kEndedInOpenMpi = 5;
  auto* state = static_cast<std::int32_t*>(dlsym(RTLD_DEFAULT, "ompi_mpi_state"));
  return state != nullptr ? std::atomic_ref(*state).load() == kEndedInOpenMpi
                          : answers_yes("PMPI_Finalized");
}

// MPI_Finalize first deletes the attributes of MPI_COMM_SELF, newest first.
void at_mpi_finalize(int (*first)()) {
  const std::uintptr_t self = comm_self();
  if (self == 0 || !is_mpi_running()) return;
  if (is_called_by_mpi()) return;  // MPICH would abort over its own lock.
  const auto copy_nothing =
      +[](void*, int, void*, void*, void*, int* copies) { return *copies = 0; };
  int key = 0;
  void* const nothing = nullptr;
  if (call_mpi("PMPI_Comm_create_keyval", copy_nothing, first, &key, nothing))
    call_mpi("PMPI_Comm_set_attr", self, key, nothing);
}

}  // namespace landfall::shmem
