#include "one_mpi.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>

#include <cstdlib>
#include <set>
#include <string>
#include <vector>

namespace landfall::mpi {
namespace {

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

std::set<std::string> loaded_mpis() {
  std::set<std::string> mpis;
  for (const std::string& path : loaded_libraries()) {
    void* library = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    Dl_info owner{};
    if (dladdr(dlsym(library, "PMPI_Comm_rank"), &owner) != 0) mpis.insert(owner.dli_fname);
    dlclose(library);
  }
  return mpis;
}

}  // namespace

void require_one_mpi() {
  const std::set<std::string> mpis = loaded_mpis();
  if (mpis.size() <= 1) return;
  fmt::print(stderr,
             "landfall: liblandfall_mpi was built for another MPI than this program, so {} are "
             "both loaded. Build it with -DMPI_C_COMPILER=<the program's mpicc>.\n",
             fmt::join(mpis, " and "));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace landfall::mpi
