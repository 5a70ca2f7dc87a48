#pragma once

#include <glob.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <vector>

#include "base/scope_exit.hpp"

namespace landfall {

/// This user's files that match the pattern. In a shared folder, others can take any name that they
/// can guess. So a name there ends with a random part, and is looked up by the rest.
inline std::vector<std::string> find_own_files(const std::string& pattern) {
  glob_t found{};
  ::glob(pattern.c_str(), 0, nullptr, &found);
  const ScopeExit frees([&] { ::globfree(&found); });
  std::vector<std::string> files(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  std::erase_if(files, [](const std::string& file) {
    struct stat status {};
    return ::lstat(file.c_str(), &status) < 0 || status.st_uid != ::geteuid();
  });
  return files;
}

}  // namespace landfall
