#pragma once

#include <link.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace landfall {

inline bool has_build_id(std::string_view notes, std::size_t alignment) {
  const auto aligned = [&](std::size_t at) { return (at + alignment - 1) / alignment * alignment; };
  for (std::size_t at = 0; at + sizeof(ElfW(Nhdr)) <= notes.size();) {
    const auto* note = reinterpret_cast<const ElfW(Nhdr)*>(notes.data() + at);
    if (note->n_type == NT_GNU_BUILD_ID && note->n_namesz == sizeof ELF_NOTE_GNU) return true;
    at = aligned(aligned(at + sizeof *note + note->n_namesz) + note->n_descsz);
  }
  return false;
}

/// Tells apart the builds of a loaded program or library: by the linker's id, or else by its code
/// and constants.
inline std::uint64_t identify_build(const dl_phdr_info& object) {
  const auto text_of = [&](const ElfW(Phdr) & header) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return std::string_view(reinterpret_cast<const char*>(object.dlpi_addr + header.p_vaddr),
                            header.p_memsz);
  };
  const std::span headers(object.dlpi_phdr, object.dlpi_phnum);
  std::string traits;
  bool is_named = false;
  for (const auto& header : headers) {
    if (header.p_type == PT_LOAD) traits += std::to_string(header.p_vaddr + header.p_memsz);
    if (header.p_type != PT_NOTE) continue;
    traits += text_of(header);
    is_named = is_named || has_build_id(text_of(header), std::max<std::size_t>(header.p_align, 4));
  }
  // Not always, since that reads all the code, in which a debugger may have set breakpoints.
  for (const auto& header : headers) {
    if (!is_named && header.p_type == PT_LOAD && (header.p_flags & PF_W) == 0)
      traits += std::to_string(std::hash<std::string_view>()(text_of(header)));
  }
  return std::hash<std::string>()(traits);
}

}  // namespace landfall
