#include "checkpoint/open_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/fd.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

/// As the library is loaded. Never destroyed, since a static Job may end after the other statics.
const std::vector<OpenFile>& inherited = *new std::vector([]() noexcept {
  std::vector<OpenFile> files;
  try {
    files = list_open_files();
  } catch (const std::exception&) {
    // A checkpoint meets the same error.
  }
  // None of these has come through exec. An interpreter may have opened them before it loaded this.
  std::erase_if(files, [](const OpenFile& file) { return ::fcntl(file.descriptor, F_GETFD) != 0; });
  return files;
}());

/// FILE-JOB-PROCESS.lock holds the shared pointer of a file of MPI-IO.
bool is_lock_of_open_mpi(const std::string& path) {
  return ::fnmatch("*-+([0-9])-+([0-9]).lock", path.c_str(), FNM_EXTMATCH) == 0;
}

}  // namespace

std::vector<OpenFile> list_open_files(bool with_readers) {
  std::vector<int> all;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/thread-self/fd"))
    all.push_back(std::stoi(entry.path().filename()));
  return list_open_files(all, with_readers);
}

std::vector<OpenFile> list_open_files(const std::vector<int>& descriptors, bool with_readers) {
  std::vector<OpenFile> files;
  const long limit = ::sysconf(_SC_OPEN_MAX);  // Valgrind keeps its own above it.
  for (const int descriptor : descriptors) {
    struct stat file {};
    const int flags = descriptor < limit ? ::fcntl(descriptor, F_GETFL) : O_PATH;
    const bool is_reader = (flags & O_ACCMODE) == O_RDONLY;
    // Another thread may be closing it, which ThreadSanitizer would report of fstat.
    if ((flags & O_PATH) == 0 && (with_readers || !is_reader) &&
        ::fstatat(descriptor, "", &file, AT_EMPTY_PATH) == 0)
      files.push_back({descriptor, id_of(file), is_reader, is_output_file(file)});
  }
  return files;
}

bool is_output_file(const struct stat& file, bool is_registered) {
  const auto is_behind = [&](int descriptor) {
    struct stat standard {};
    return ::fstat(descriptor, &standard) == 0 && id_of(standard) == id_of(file);
  };
  return S_ISREG(file.st_mode) && file.st_nlink > 0 &&
         ((is_registered && std::ranges::count(inherited, id_of(file), &OpenFile::id) == 0) ||
          (!is_behind(STDOUT_FILENO) && !is_behind(STDERR_FILENO)));
}

bool is_foreign(const OpenFile& file) {
  if (std::ranges::count(inherited, file.id, &OpenFile::id) > 0 ||
      ::fcntl(file.descriptor, F_GETSIG) == kOwnFileMark)
    return true;
  const std::string path = path_of(file.descriptor);
  const fs::path folder = fs::path(path).parent_path();
  // MPI, UCX and libfabric share memory through these folders. NFS and FUSE only rename a file that
  // is deleted while it is open.
  return path.empty() || is_lock_of_open_mpi(path) || folder == "/dev/shm" ||
         folder == "/dev/hugepages" || path.starts_with("/proc/") || path.starts_with("/sys/") ||
         path.ends_with(" (deleted)") || path.starts_with((folder / ".nfs").native()) ||
         path.starts_with((folder / ".fuse_hidden").native());
}

struct stat look_at(const std::string& path) {
  struct stat file {};
  if (::stat(path.c_str(), &file) != 0 && errno != ENOENT && errno != ENOTDIR)
    checked(-1, "look at " + path);
  return file;
}

std::string path_of(int descriptor) {
  std::error_code closed;
  return fs::read_symlink(fmt::format("/proc/thread-self/fd/{}", descriptor), closed);
}

}  // namespace landfall
