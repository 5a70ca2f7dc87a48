#include "base/device_memory.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <pthread.h>
#include <sched.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>

#include "landfall/error.hpp"

namespace landfall {
namespace {

// From cuda.h, so that Landfall builds without it.
using GetAttributes = int (*)(unsigned count, int* names, void** values, std::uintptr_t address);
constexpr int kMemoryType = 2;
constexpr int kIsManaged = 8;
constexpr unsigned kDeviceType = 2;

// A child that is forked during dl_iterate_phdr could never load a library, since glibc leaves that
// lock held. So a fork waits for the looks in progress, and no other begins meanwhile.
std::atomic<int> looks = 0;
std::atomic<int> forks = 0;

[[gnu::constructor]] void keep_forks_from_looks() {
  const auto before = [] {
    ++forks;
    while (looks != 0) sched_yield();
  };
  const auto in_parent = [] { --forks; };
  const auto in_child = [] { looks = forks = 0; };
  pthread_atfork(before, in_parent, in_child);
}

/// The driver's path, or null. It looks only if a library is new. A dlopen that finds nothing would
/// search the disk, and wait for any other thread's.
const char* loaded_driver() {
  struct Search {
    std::uint64_t loads;  ///< How many libraries the process had ever loaded.
    bool has_begun = false;
    const char* path = nullptr;
  };
  static std::atomic<std::uint64_t> loads_without_driver = 0;
  Search search{loads_without_driver.load(std::memory_order_relaxed)};
  const auto visit = [](dl_phdr_info* library, std::size_t /*size*/, void* data) {
    auto& [loads, has_begun, path] = *static_cast<Search*>(data);
    if (!has_begun && library->dlpi_adds == loads) return 1;
    has_begun = true;
    loads = library->dlpi_adds;
    if (!std::string_view(basename(library->dlpi_name)).starts_with("libcuda.so")) return 0;
    path = library->dlpi_name;
    return 1;
  };
  if (forks != 0) return nullptr;
  ++looks;
  if (forks == 0) dl_iterate_phdr(visit, &search);
  --looks;
  if (search.has_begun && search.path == nullptr) loads_without_driver = search.loads;
  return search.path;
}

/// Null while the program has no driver. Once it has, the driver stays loaded.
GetAttributes find_driver() {
  static std::atomic<GetAttributes> found = nullptr;
  if (const GetAttributes known = found) return known;
  const char* path = loaded_driver();
  if (path == nullptr) return nullptr;
  if (void* driver = dlopen(path, RTLD_LAZY | RTLD_NOLOAD))
    found = reinterpret_cast<GetAttributes>(dlsym(driver, "cuPointerGetAttributes"));
  return found;
}

}  // namespace

bool is_device_memory(const void* address) {
  const GetAttributes get_attributes = find_driver();
  if (get_attributes == nullptr) return false;
  unsigned type = 0;
  unsigned is_managed = 0;
  std::array names = {kMemoryType, kIsManaged};
  std::array<void*, 2> values = {&type, &is_managed};
  // It fails until the program has called cuInit, and so has no device memory.
  return get_attributes(names.size(), names.data(), values.data(),
                        reinterpret_cast<std::uintptr_t>(address)) == 0 &&
         type == kDeviceType && is_managed == 0;
}

void require_host_memory(const void* address, std::string_view argument, std::string_view call) {
  if (!is_device_memory(address)) return;
  throw Error(Code::invalid_argument,
              fmt::format("{}{}`{}` {}", call, call.empty() ? "" : ": ", argument, kOnDevice));
}

}  // namespace landfall
