#include "checkpoint/file_symbols.hpp"

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/valgrind.hpp"

namespace landfall {
namespace {

/// Gives nothing if the file lacks them.
template <class Entry>
std::vector<Entry> entries_at(std::istream& file, std::uint64_t offset, std::uint64_t count) {
  std::vector<Entry> entries(count);
  file.seekg(static_cast<std::streamoff>(offset));
  file.read(reinterpret_cast<char*>(entries.data()),
            static_cast<std::streamsize>(count * sizeof(Entry)));
  if (!file) entries.clear();
  return entries;
}

template <class Entry>
std::vector<Entry> entries_of(std::istream& file, const ElfW(Shdr) & section) {
  return entries_at<Entry>(file, section.sh_offset, section.sh_size / sizeof(Entry));
}

/// The start has the sizes of all segments, and the build id.
bool is_file_of(std::istream& file, const dl_phdr_info& object) {
  for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const std::span loaded(reinterpret_cast<const char*>(object.dlpi_addr + segment.p_vaddr),
                           std::min<std::size_t>(segment.p_filesz, 1024));
    return std::ranges::equal(entries_at<char>(file, segment.p_offset, loaded.size()), loaded);
  }
  return false;
}

}  // namespace

std::multimap<std::string, std::uintptr_t> functions_in_file(
    const dl_phdr_info& object, std::span<const std::string_view> names) {
  const bool is_program = *object.dlpi_name == 0;
  std::ifstream file(is_program ? own_executable() : object.dlpi_name, std::ios::binary);
  const auto header = entries_at<ElfW(Ehdr)>(file, 0, 1);
  if (header.empty() || !is_file_of(file, object)) return {};
  const auto sections = entries_at<ElfW(Shdr)>(file, header[0].e_shoff, header[0].e_shnum);

  std::multimap<std::string, std::uintptr_t> functions;
  for (const ElfW(Shdr) & table : sections) {
    if (table.sh_type != SHT_SYMTAB && table.sh_type != SHT_DYNSYM) continue;
    if (table.sh_link >= sections.size()) continue;
    const auto text = entries_of<char>(file, sections[table.sh_link]);
    for (const ElfW(Sym) & symbol : entries_of<ElfW(Sym)>(file, table)) {
      if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC || symbol.st_name >= text.size()) continue;
      if (symbol.st_shndx == SHN_UNDEF) continue;
      const std::string_view name = &text[symbol.st_name];
      if (std::ranges::find(names, name) != names.end()) {
        functions.emplace(name, object.dlpi_addr + symbol.st_value);
      }
    }
  }
  return functions;
}

}  // namespace landfall
