#include "bootstrap/pmix_library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "landfall/error.hpp"

namespace landfall {
namespace {

template <class Pointer>
Pointer loaded(void* pointer) {
  if (pointer != nullptr) return reinterpret_cast<Pointer>(pointer);
  throw Error(Code::startup,
              fmt::format("cannot load PMIx to reach the launcher: {}", ::dlerror()));
}

void* library() {
  static auto* const kHandle = loaded<void*>(::dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL));
  return kHandle;
}

#define LANDFALL_PMIX_FUNCTION(name) loaded<decltype(&(name))>(::dlsym(library(), #name))

/// The process that stays connected, which a forked child is not.
std::atomic<pid_t> holder = 0;

/// mpirun fails a job whose process ends while it is connected.
void let_go() {
  if (holder == ::getpid()) LANDFALL_PMIX_FUNCTION(PMIx_Finalize)(nullptr, 0);
}

}  // namespace

PmixLibrary::PmixLibrary()
    : put(LANDFALL_PMIX_FUNCTION(PMIx_Put)),
      commit(LANDFALL_PMIX_FUNCTION(PMIx_Commit)),
      fence_nb(LANDFALL_PMIX_FUNCTION(PMIx_Fence_nb)),
      get(LANDFALL_PMIX_FUNCTION(PMIx_Get)),
      get_nb(LANDFALL_PMIX_FUNCTION(PMIx_Get_nb)),
      error_string(LANDFALL_PMIX_FUNCTION(PMIx_Error_string)),
      finalize_(LANDFALL_PMIX_FUNCTION(PMIx_Finalize)) {
  const bool has_open_mpi_4 = ::dlsym(RTLD_DEFAULT, "orte_init") != nullptr;
  const auto initialize = LANDFALL_PMIX_FUNCTION(PMIx_Init);
  check(initialize(&self, nullptr, 0), "reach the launcher");
  // Open MPI 4 cannot start once PMIx has been finalized, so for it one initialization lasts.
  if (has_open_mpi_4 && holder.exchange(::getpid()) == 0) {
    check(initialize(&self, nullptr, 0), "reach the launcher");
    std::atexit(let_go);
    std::at_quick_exit(let_go);
  }
}

PmixLibrary::~PmixLibrary() { finalize_(nullptr, 0); }

void PmixLibrary::check(pmix_status_t status, const char* action) const {
  if (status == PMIX_SUCCESS) return;
  throw Error(Code::startup,
              fmt::format("cannot {} through PMIx: {}", action, error_string(status)));
}

}  // namespace landfall
