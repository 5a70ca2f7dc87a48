#include "launcher/pmi/mpi_files.hpp"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "launcher/own_files.hpp"
#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {
namespace {

/// A link in the folder, whose text is the pattern of MPICH's files.
constexpr const char* kMpichLink = "/mpich-files";

std::uint32_t fnv1a(std::string_view text) {
  std::uint32_t hash = 2166136261U;
  for (const char letter : text) hash = (hash ^ static_cast<unsigned char>(letter)) * 16777619U;
  return hash;
}

void remove_files(const std::string& folder) {
  std::error_code ignored;
  for (const std::string& file :
       find_own_files(std::filesystem::read_symlink(folder + kMpichLink, ignored)))
    ::unlink(file.c_str());
  std::filesystem::remove_all(folder, ignored);
}

/// Nothing if the folder is in use, or another user's.
Fd lock(const std::string& folder) {
  Fd opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (!opened || ::fstat(opened.get(), &status) < 0 || status.st_uid != ::geteuid() ||
      ::flock(opened.get(), LOCK_EX | LOCK_NB) < 0) {
    return {};
  }
  return opened;
}

}  // namespace

MpiFiles::MpiFiles() : prefix_(fmt::format("/dev/shm/landfall-mpi-{}-", draw_ticket())) {}

std::string MpiFiles::draw_folder() const { return prefix_ + draw_ticket(); }

void MpiFiles::remove() const {
  for (const std::string& folder : find_own_files(prefix_ + '*')) remove_files(folder);
}

Fd create_mpi_folder(const std::string& folder) {
  for (const std::string& other : find_own_files("/dev/shm/landfall-mpi-*[0-9]")) {
    if (lock(other)) remove_files(other);
  }
  // It gets its name only once it is locked, or another launcher could remove it.
  const std::string draft =
      fmt::format("{}-{}.new", folder.substr(0, folder.rfind('-')), draw_ticket());
  checked(::mkdir(draft.c_str(), S_IRWXU), "create " + draft);
  Fd locked = lock(draft);
  checked(::rename(draft.c_str(), folder.c_str()), "create " + folder);
  return locked;
}

void note_mpich_files(const std::string& folder, std::string_view store_name, int node) {
  std::filesystem::create_symlink(fmt::format("/dev/shm/mpich_*_{:x}_{}", fnv1a(store_name), node),
                                  folder + kMpichLink);
}

}  // namespace landfall
