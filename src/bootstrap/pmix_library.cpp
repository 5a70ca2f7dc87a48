#include "bootstrap/pmix_library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>

#include <mutex>
#include <utility>

#include "landfall/error.hpp"

namespace landfall {
namespace {

template <class Pointer>
Pointer loaded(void* pointer) {
  if (pointer != nullptr) return reinterpret_cast<Pointer>(pointer);
  throw Error(Code::startup,
              fmt::format("cannot load PMIx to reach the launcher: {}", ::dlerror()));
}

#define LANDFALL_PMIX_FUNCTION(name) loaded<decltype(&(name))>(::dlsym(handle_, #name))

class Client {
 public:
  Client() = default;
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() { end(); }

  void end() {
    if (::getpid() == owner_) disconnect();
  }

  const PmixLibrary& connect() {
    const std::scoped_lock lock(mutex_);
    if (connected_) return library_;
    const bool has_open_mpi_5 = ::dlsym(RTLD_DEFAULT, "ompi_rte_init") != nullptr;
    in_the_way_ = has_open_mpi_5 && !LANDFALL_PMIX_FUNCTION(PMIx_Initialized)();
    library_.check(LANDFALL_PMIX_FUNCTION(PMIx_Init)(&library_.self, nullptr, 0),
                   "reach the launcher");
    connected_ = true;
    return library_;
  }

  void make_way() {
    const std::scoped_lock lock(mutex_);
    if (in_the_way_) disconnect();
  }

 private:
  void disconnect() {
    if (std::exchange(connected_, false)) finalize_(nullptr, 0);
  }

  void* handle_ = loaded<void*>(::dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL));
  PmixLibrary library_{.put = LANDFALL_PMIX_FUNCTION(PMIx_Put),
                       .commit = LANDFALL_PMIX_FUNCTION(PMIx_Commit),
                       .fence_nb = LANDFALL_PMIX_FUNCTION(PMIx_Fence_nb),
                       .get = LANDFALL_PMIX_FUNCTION(PMIx_Get),
                       .get_nb = LANDFALL_PMIX_FUNCTION(PMIx_Get_nb),
                       .error_string = LANDFALL_PMIX_FUNCTION(PMIx_Error_string),
                       .self = {}};
  decltype(&PMIx_Finalize) finalize_ = LANDFALL_PMIX_FUNCTION(PMIx_Finalize);
  pid_t owner_ = ::getpid();  ///< A forked child must not end its parent's connection.
  std::mutex mutex_;
  bool connected_ = false;
  bool in_the_way_ = false;
};

Client& client() {
  static Client instance;
  // mpirun fails a job whose process ends while it is connected.
  [[maybe_unused]] static const int kHandler = std::at_quick_exit([] { instance.end(); });
  return instance;
}

}  // namespace

void PmixLibrary::check(pmix_status_t status, const char* action) const {
  if (status == PMIX_SUCCESS) return;
  throw Error(Code::startup,
              fmt::format("cannot {} through PMIx: {}", action, error_string(status)));
}

const PmixLibrary& connect_to_pmix() { return client().connect(); }

void make_way_for_mpi() { client().make_way(); }

}  // namespace landfall
