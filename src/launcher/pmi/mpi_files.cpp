#include "launcher/pmi/mpi_files.hpp"

#include <fmt/format.h>
#include <glob.h>
#include <unistd.h>

#include <filesystem>
#include <span>

#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {
namespace {

std::uint32_t fnv1a(std::string_view text) {
  std::uint32_t hash = 2166136261U;
  for (const char letter : text) hash = (hash ^ static_cast<unsigned char>(letter)) * 16777619U;
  return hash;
}

}  // namespace

MpiFiles::MpiFiles()
    : folder_("/dev/shm/landfall-mpi-" + draw_ticket()), store_("landfall-" + draw_ticket()) {}

void MpiFiles::remove() const {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
  glob_t found{};
  ::glob(fmt::format("/dev/shm/mpich_*_{:x}_*", fnv1a(store_)).c_str(), 0, nullptr, &found);
  for (const char* path : std::span(found.gl_pathv, found.gl_pathc)) ::unlink(path);
  ::globfree(&found);
}

}  // namespace landfall
