#include "protections.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <span>

#include "mappings.hpp"

namespace landfall::shmem {

void Protections::note() {
  const auto take_guard = [&](const Segment& run, bool is_guard = true) {
    if (is_guard) add({run, kInstalledGuard});
  };
  const auto take = [&](const MappedPart& part) {
    if (part.shared_file == 0) {
      split_at_guards(part.pages, std::cref(take_guard));
    } else {
      for_each_guard(part.pages, std::cref(take_guard));
    }
    if (part.access != (PROT_READ | PROT_WRITE)) add({part.pages, part.access});
  };
  for (const Segment& variables : variable_pages()) for_each_mapping(variables, std::cref(take));
}

void Protections::add(const Protection& protection) {
  if ((count_ + 1) * sizeof(Protection) > mapped_bytes_) {
    const std::size_t bytes = 2 * mapped_bytes_ + page_bytes();
    const long address = all_ == nullptr
                             ? syscall(SYS_mmap, nullptr, bytes, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L)
                             : syscall(SYS_mremap, all_, mapped_bytes_, bytes, MREMAP_MAYMOVE);
    if (address == -1) return;
    all_ = reinterpret_cast<Protection*>(address);
    mapped_bytes_ = bytes;
  }
  all_[count_++] = protection;
}

void Protections::restore() const {
  for (const auto& [pages, access] : std::span(all_, count_)) {
    if (access == kInstalledGuard) {
      syscall(SYS_madvise, pages.start, pages.bytes, kInstallGuard);
    } else {
      syscall(SYS_mprotect, pages.start, pages.bytes, access);
    }
  }
}

void Protections::load_guarded_first_values() const {
  for (const auto& [pages, access] : std::span(all_, count_)) {
    if (access == kInstalledGuard) load_first_values(pages);
  }
}

void Protections::forget() {
  if (all_ != nullptr) syscall(SYS_munmap, all_, mapped_bytes_);
  *this = {};
}

}  // namespace landfall::shmem
