#include "checkpoint/program_symbols.hpp"

#include <link.h>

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

}  // namespace

std::multimap<std::string, std::uintptr_t> functions_of_program(
    std::initializer_list<std::string_view> names) {
  std::ifstream file(own_executable(), std::ios::binary);
  const auto header = entries_at<ElfW(Ehdr)>(file, 0, 1);
  if (header.empty()) return {};
  const auto sections = entries_at<ElfW(Shdr)>(file, header[0].e_shoff, header[0].e_shnum);
  const auto table = std::ranges::find(sections, SHT_SYMTAB, &ElfW(Shdr)::sh_type);
  if (table == sections.end() || table->sh_link >= sections.size()) return {};
  const auto text = entries_of<char>(file, sections[table->sh_link]);

  std::uintptr_t base = 0;
  const auto take_first = [](dl_phdr_info* program, std::size_t, void* address) {
    *static_cast<std::uintptr_t*>(address) = program->dlpi_addr;
    return 1;
  };
  ::dl_iterate_phdr(take_first, &base);

  std::multimap<std::string, std::uintptr_t> functions;
  for (const ElfW(Sym) & symbol : entries_of<ElfW(Sym)>(file, *table)) {
    if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC || symbol.st_name >= text.size()) continue;
    if (symbol.st_shndx == SHN_UNDEF) continue;
    const std::string_view name = &text[symbol.st_name];
    if (std::ranges::find(names, name) != names.end()) {
      functions.emplace(name, base + symbol.st_value);
    }
  }
  return functions;
}

}  // namespace landfall
