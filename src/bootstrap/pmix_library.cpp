#include "bootstrap/pmix_library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>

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

void finalize_at_exit(decltype(&PMIx_Finalize) function) {
  static const auto finalize = function;
  static const pid_t owner = ::getpid();
  std::atexit([] {
    if (::getpid() == owner) finalize(nullptr, 0);
  });
}

PmixLibrary open_library() {
  void* handle = loaded<void*>(::dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL));
#define LANDFALL_PMIX_FUNCTION(name) loaded<decltype(&(name))>(::dlsym(handle, #name))
  PmixLibrary library{.put = LANDFALL_PMIX_FUNCTION(PMIx_Put),
                      .commit = LANDFALL_PMIX_FUNCTION(PMIx_Commit),
                      .fence_nb = LANDFALL_PMIX_FUNCTION(PMIx_Fence_nb),
                      .get = LANDFALL_PMIX_FUNCTION(PMIx_Get),
                      .get_nb = LANDFALL_PMIX_FUNCTION(PMIx_Get_nb),
                      .error_string = LANDFALL_PMIX_FUNCTION(PMIx_Error_string),
                      .self = {}};
  library.check(LANDFALL_PMIX_FUNCTION(PMIx_Init)(&library.self, nullptr, 0), "reach the launcher");
  finalize_at_exit(LANDFALL_PMIX_FUNCTION(PMIx_Finalize));
#undef LANDFALL_PMIX_FUNCTION
  return library;
}

}  // namespace

void PmixLibrary::check(pmix_status_t status, const char* action) const {
  if (status == PMIX_SUCCESS) return;
  throw Error(Code::startup,
              fmt::format("cannot {} through PMIx: {}", action, error_string(status)));
}

const PmixLibrary& pmix_library() {
  static const PmixLibrary library = open_library();
  return library;
}

}  // namespace landfall
