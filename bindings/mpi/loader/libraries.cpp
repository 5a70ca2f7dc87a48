#include "libraries.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>

#include <cstdlib>
#include <filesystem>
#include <string>
#include <vector>

#include "calls.hpp"
#include "missing_calls.hpp"

namespace landfall::mpi {
namespace {

[[noreturn]] void quit(const std::string& complaint) {
  fmt::print(stderr, "landfall: {}\n", complaint);
  std::_Exit(EXIT_FAILURE);
}

std::vector<std::string> loaded_libraries() {
  std::vector<std::string> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t /*size*/, void* list) {
        static_cast<std::vector<std::string>*>(list)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

std::string library_of(void* address) {
  Dl_info owner{};
  dladdr(address, &owner);
  return owner.dli_fname;
}

struct Self {
  std::string path = library_of(reinterpret_cast<void*>(&loaded_libraries));
  std::filesystem::path folder = std::filesystem::canonical(path).parent_path();
};

/// Another library may call MPI before this one's constructors, and after its destructors.
const Self& self() {
  static const Self* const kSelf = new Self;
  return *kSelf;
}

/// The path may be relative, and the program may change directory.
[[gnu::constructor]] void find_self() { self(); }

/// The 40 of libmpi.so.40.30.4. MPIs that share it share their binary interface.
std::string interface_of(const std::string& mpi) {
  const std::string name = std::filesystem::canonical(mpi).filename();
  const std::size_t suffix = name.find(".so.");
  if (suffix == std::string::npos) return "";
  const std::size_t first = suffix + 4;
  return name.substr(first, name.find('.', first) - first);
}

struct Libraries {
  Libraries() {
    withdraw_calls_that_mpi_lacks();  // A program that is built for gprof has taken the hook.
    const std::string path = library_of(hidden_definition("PMPI_Comm_rank"));
    // The backend links no MPI and takes its symbols from this one, so no second MPI is loaded.
    mpi = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL);
    const auto file = self().folder / "landfall" / fmt::format("mpi-{}.so", interface_of(path));
    void* backend = dlopen(file.c_str(), RTLD_NOW);
    if (backend == nullptr) {
      quit(fmt::format(
          "liblandfall_mpi was built for another MPI than this program's {} ({}). Build it with "
          "-DMPI_C_COMPILER=<the program's mpicc>.",
          path, dlerror()));  // NOLINT(concurrency-mt-unsafe)
    }
    replacement =
        reinterpret_cast<decltype(replacement)>(dlsym(backend, "landfall_mpi_replacement"));
  }

  void* mpi;
  decltype(&landfall_mpi_replacement) replacement;
};

}  // namespace

void* target_of(const char* name) {
  static const Libraries kLibraries;
  if (void* ours = kLibraries.replacement(name, kLibraries.mpi)) return ours;
  if (void* own = dlsym(kLibraries.mpi, fmt::format("P{}", name).c_str())) return own;
  quit(fmt::format("the program calls {}, which its MPI lacks", name));
}

void* hidden_definition(const char* name) {
  if (void* next = dlsym(RTLD_NEXT, name)) return next;
  for (const std::string& path : loaded_libraries()) {
    void* library = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    void* address = dlsym(library, name);
    dlclose(library);
    if (address != nullptr && library_of(address) != self().path) return address;
  }
  quit(fmt::format("no library defines {}. Link MPI's libraries dynamically.", name));
}

}  // namespace landfall::mpi
