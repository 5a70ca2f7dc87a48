#include "executable.hpp"

#include <link.h>

#include <algorithm>
#include <vector>

#include "base/build_identity.hpp"

namespace landfall::shmem {
namespace {

/// The writable segments, less the part that the loader has since made read-only.
std::vector<Extent> writable_segments(const dl_phdr_info& program) {
  const std::span headers(program.dlpi_phdr, program.dlpi_phnum);
  const auto relro = std::ranges::find(headers, PT_GNU_RELRO, &ElfW(Phdr)::p_type);
  std::vector<Extent> segments;
  for (const auto& header : headers) {
    if (header.p_type != PT_LOAD || (header.p_flags & PF_W) == 0) continue;
    std::uintptr_t first = header.p_vaddr;
    const std::uintptr_t end = first + header.p_memsz;
    if (relro != headers.end() && first <= relro->p_vaddr && relro->p_vaddr < end) {
      first = relro->p_vaddr + relro->p_memsz;
    }
    if (first < end) segments.push_back({program.dlpi_addr + first, end - first});
  }
  return segments;
}

bool any_holds(std::span<const Extent> segments, const void* address, std::size_t bytes) {
  return std::ranges::any_of(segments, [&](const Extent& segment) {
    return fits(reinterpret_cast<std::uintptr_t>(address) - segment.offset, bytes, segment.bytes);
  });
}

struct Executable {
  Executable() {
    dl_iterate_phdr(
        [](dl_phdr_info* program, std::size_t /*size*/, void* self) {
          static_cast<Executable*>(self)->read(*program);
          return 1;  // The executable comes first.
        },
        this);
  }

  void read(const dl_phdr_info& program) {
    variables = writable_segments(program);
    for (const auto& header : std::span(program.dlpi_phdr, program.dlpi_phnum)) {
      const Extent segment{program.dlpi_addr + header.p_vaddr, header.p_memsz};
      if (header.p_type == PT_LOAD && (header.p_flags & PF_W) == 0) constants.push_back(segment);
    }
    identity = identify_build(program);
  }

  std::vector<Extent> variables;
  std::vector<Extent> constants;
  std::uint64_t identity = 0;
};

/// Never destroyed, since exit handlers may still make calls.
Executable& executable() {
  static auto* const instance = new Executable;
  return *instance;
}

}  // namespace

std::span<const Extent> variables() { return executable().variables; }

bool is_variable(const void* address, std::size_t bytes) {
  return any_holds(executable().variables, address, bytes);
}

bool is_constant(const void* address, std::size_t bytes) {
  return any_holds(executable().constants, address, bytes);
}

std::uint64_t executable_identity() { return executable().identity; }

}  // namespace landfall::shmem
