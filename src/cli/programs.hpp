#pragma once

#include <filesystem>
#include <string>

namespace landfall {

/// Landfall's programs stay in one folder, wherever that is moved.
inline std::string beside_this_program(const char* name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

}  // namespace landfall
