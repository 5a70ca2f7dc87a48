#include "checkpoint/program_build.hpp"

#include <link.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <span>
#include <vector>

#include "base/build_identity.hpp"
#include "base/hash.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

/// The program or a library, as it is loaded.
struct Object {
  fs::path path;
  dl_phdr_info loaded{};

  template <class T>
  const T* at(ElfW(Addr) offset) const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<const T*>(loaded.dlpi_addr + offset);
  }
};

/// By the names of their files. The program's is empty.
std::map<std::string, Object> list_objects() {
  std::map<std::string, Object> objects;
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* all) {
        const Object object{info->dlpi_name, *info};
        static_cast<decltype(objects)*>(all)->emplace(object.path.filename(), object);
        return 0;
      },
      &objects);
  std::error_code ignored;
  objects[""].path = fs::read_symlink("/proc/self/exe", ignored);
  return objects;
}

std::vector<std::string> list_needed(const Object& object) {
  const std::span segments(object.loaded.dlpi_phdr, object.loaded.dlpi_phnum);
  const auto dynamic = std::ranges::find(segments, PT_DYNAMIC, &ElfW(Phdr)::p_type);
  if (dynamic == segments.end()) return {};
  const std::span entries(object.at<ElfW(Dyn)>(dynamic->p_vaddr),
                          dynamic->p_memsz / sizeof(ElfW(Dyn)));
  ElfW(Addr) names = std::ranges::find(entries, DT_STRTAB, &ElfW(Dyn)::d_tag)->d_un.d_ptr;
  if (names >= object.loaded.dlpi_addr)
    names -= object.loaded.dlpi_addr;  // Most loaders have relocated it.
  std::vector<std::string> needed;
  for (const ElfW(Dyn) & entry : entries) {
    if (entry.d_tag == DT_NEEDED)
      needed.push_back(fs::path(object.at<char>(names + entry.d_un.d_val)).filename());
  }
  return needed;
}

bool is_of_the_system(const std::string& path) {
  return path.starts_with("/lib") || path.starts_with("/usr/lib") || path.starts_with("/usr/bin/");
}

std::uint64_t hash_script(std::string_view command) {
  const auto words = split(command, '\0');
  if (words.empty()) return 0;
  bool is_script = fs::path(words.front()).filename().native().starts_with("python");
  // The program may have changed its folder since it read the script.
  const fs::path first_folder = environment_value("PWD").value_or(".");
  for (const std::string_view word : std::span(words).subspan(1)) {
    std::error_code ignored;
    // What follows a command, a module, a package or the input may be its output.
    const bool names_code = word.starts_with('-') && word.find_first_of("cm") != word.npos;
    is_script &= !names_code && word != "-" && !fs::is_directory(first_folder / word, ignored);
    for (const fs::path& path : {first_folder / word, fs::path(word)}) {
      if (!(is_script || word.ends_with(".py")) || !fs::is_regular_file(path, ignored)) continue;
      std::ifstream file(path);
      return hash_text(std::string(std::istreambuf_iterator<char>(file), {}));
    }
  }
  return 0;
}

}  // namespace

std::uint64_t hash_own_build(std::string_view command) {
  // What is only loaded on demand, as MPI's drivers are, depends on the machine.
  std::map<std::string, Object> unseen = list_objects();
  std::uint64_t hash = hash_script(command);
  for (std::vector<std::string> names{""}; !names.empty();) {
    const auto found = unseen.extract(names.back());
    names.pop_back();
    if (found.empty() || is_of_the_system(found.mapped().path)) continue;
    hash = hash_of(hash, identify_build(found.mapped().loaded));
    std::ranges::copy(list_needed(found.mapped()), std::back_inserter(names));
  }
  return hash;
}

}  // namespace landfall
