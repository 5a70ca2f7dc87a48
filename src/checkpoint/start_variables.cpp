#include "checkpoint/start_variables.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "base/hash.hpp"
#include "bootstrap/fields.hpp"
#include "bootstrap/launcher_link.hpp"

namespace landfall {
namespace {

bool is_compared(std::string_view entry) {
  // The launcher sets the first five anew in each attempt. The others say where the program and its
  // folders are, and the program and the working folder are compared themselves.
  constexpr auto kOthers =
      std::to_array<std::string_view>({"LANDFALL_", "PMI_", "PMIX_", "OMPI_", "MPI_LOCAL",
                                       "_=", "SHLVL=", "PATH=", "PWD=", "OLDPWD=", "TMPDIR="});
  return std::ranges::none_of(kOthers, [&](auto start) { return entry.starts_with(start); });
}

}  // namespace

std::string describe_start_variables() {
  // Not `environ`, to which MPI_Init adds the keys and ports of one attempt.
  std::ifstream file("/proc/thread-self/environ");
  std::set<std::string> entries;
  for (std::string entry; std::getline(file, entry, '\0');) {
    if (!entry.empty() && is_compared(entry)) entries.insert(entry);
  }
  std::string packed;
  std::uint64_t rest = 0;
  for (const std::string& entry : entries) {
    const std::string name = entry.substr(0, entry.find('='));
    if (packed.size() + name.size() < kLargestRequest / 2) {
      packed += pack({name, std::to_string(hash_text(entry))});
    } else {
      rest = hash_text(entry, rest);
    }
  }
  return packed + pack({"(one of too many to name)", std::to_string(rest)});
}

}  // namespace landfall
