#include "executable.hpp"

#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>
#include <string>
#include <string_view>

#include "base/valgrind.hpp"

namespace landfall::shmem {
namespace {

std::uintptr_t page_of(std::uintptr_t address) { return address - address % page_bytes(); }

/// The writable segments, less the part that the loader has since made read-only.
std::vector<Segment> writable_segments(const dl_phdr_info& program) {
  const std::span headers(program.dlpi_phdr, program.dlpi_phnum);
  const auto relro = std::ranges::find(headers, PT_GNU_RELRO, &ElfW(Phdr)::p_type);
  std::vector<Segment> segments;
  for (const auto& header : headers) {
    if (header.p_type != PT_LOAD || (header.p_flags & PF_W) == 0) continue;
    std::uintptr_t first = header.p_vaddr;
    const std::uintptr_t end = first + header.p_memsz;
    if (relro != headers.end() && first <= relro->p_vaddr && relro->p_vaddr < end) {
      first = relro->p_vaddr + relro->p_memsz;
    }
    if (first >= end) continue;
    auto* start = reinterpret_cast<std::byte*>(program.dlpi_addr + page_of(first));
    segments.push_back({start, page_of(end - 1) + page_bytes() - page_of(first)});
  }
  return segments;
}

bool has_build_id(const Segment& notes, std::size_t alignment) {
  const auto aligned = [&](std::size_t at) { return (at + alignment - 1) / alignment * alignment; };
  for (std::size_t at = 0; at + sizeof(ElfW(Nhdr)) <= notes.bytes;) {
    const auto* note = reinterpret_cast<const ElfW(Nhdr)*>(notes.start + at);
    if (note->n_type == NT_GNU_BUILD_ID && note->n_namesz == sizeof ELF_NOTE_GNU) return true;
    at = aligned(aligned(at + sizeof *note + note->n_namesz) + note->n_descsz);
  }
  return false;
}

std::string_view text_of(const Segment& segment) {
  return {reinterpret_cast<const char*>(segment.start), segment.bytes};
}

/// Not memset: a sanitizer would object to the gaps between variables.
[[gnu::no_sanitize("address", "thread")]] void clear_rest_of_page(volatile std::byte* at) {
  for (const std::size_t page = page_bytes(); reinterpret_cast<std::uintptr_t>(at) % page != 0;
       ++at)
    *at = std::byte{0};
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
    std::string traits;
    bool is_named = false;
    for (const auto& header : std::span(program.dlpi_phdr, program.dlpi_phnum)) {
      const Segment segment{reinterpret_cast<std::byte*>(program.dlpi_addr + header.p_vaddr),
                            header.p_memsz};
      if (header.p_type == PT_LOAD && (header.p_flags & PF_W) == 0) constants.push_back(segment);
      if (header.p_type == PT_LOAD && (header.p_flags & PF_W) != 0 && header.p_filesz > 0) {
        const std::size_t lead = header.p_vaddr % page_bytes();
        initialized.push_back(
            {{segment.start - lead, lead + header.p_filesz}, header.p_offset - lead});
      }
      if (header.p_type == PT_LOAD) traits += std::to_string(header.p_vaddr + header.p_memsz);
      if (header.p_type == PT_NOTE) {
        traits += text_of(segment);
        is_named = is_named || has_build_id(segment, std::max<std::size_t>(header.p_align, 4));
      }
    }
    // Not always, since that reads all the code, in which a debugger may have set breakpoints.
    for (const Segment& segment : is_named ? std::vector<Segment>() : constants) {
      traits += std::to_string(std::hash<std::string_view>()(text_of(segment)));
    }
    identity = std::hash<std::string>()(traits);
  }

  struct FromFile {
    Segment place;
    std::size_t offset;
  };

  std::vector<Segment> variables;
  std::vector<FromFile> initialized;
  std::vector<Segment> constants;
  std::uint64_t identity = 0;  ///< From its build id, or else from its code and constants.
  std::vector<std::uint64_t> identity_by_pe;
};

/// Never destroyed, since exit handlers may still make calls.
Executable& executable() {
  static auto* const instance = new Executable;
  return *instance;
}

}  // namespace

std::size_t page_bytes() { return static_cast<std::size_t>(getpagesize()); }

const std::vector<Segment>& variable_pages() { return executable().variables; }

bool load_first_values(const Segment& pages) {
  return std::ranges::all_of(executable().initialized, [&](const Executable::FromFile& from) {
    const Segment part = from.place.between(pages.start, pages.start + pages.bytes);
    if (part.bytes == 0) return true;
    if (getauxval(AT_BASE) == 0)
      return false;  // The loader was run by name, and is the file below.
    const long file = syscall(SYS_openat, AT_FDCWD, own_executable(), O_RDONLY | O_CLOEXEC);
    const std::size_t offset = from.offset + (part.start - from.place.start);
    std::size_t done = 0;
    for (long count = 1; count > 0 && done < part.bytes; done += std::max(count, 0L))
      count = syscall(SYS_pread64, file, part.start + done, part.bytes - done, offset + done);
    syscall(SYS_close, file);
    if (done == part.bytes) clear_rest_of_page(part.start + part.bytes);
    return done == part.bytes;
  });
}

Segment zeros_at_first(Segment pages) {
  for (const Executable::FromFile& from : executable().initialized) {
    if (!from.place.holds(pages.start, 1)) continue;
    const std::size_t bytes = page_of(from.place.bytes - 1) + page_bytes();
    pages = pages.between(from.place.start + bytes, pages.start + pages.bytes);
  }
  return pages;
}

bool is_constant(const void* address, std::size_t bytes) {
  return std::ranges::any_of(executable().constants,
                             [&](const Segment& segment) { return segment.holds(address, bytes); });
}

void compare_executables(const Team& world) {
  Executable& mine = executable();
  mine.identity_by_pe.resize(world.size());
  world.allgather(std::array{mine.identity}, mine.identity_by_pe);
}

bool runs_this_executable(int pe) {
  return executable().identity_by_pe[pe] == executable().identity;
}

}  // namespace landfall::shmem
