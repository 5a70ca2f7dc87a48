#include "base/elf_object.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace landfall {
namespace {

std::uintptr_t page_of(std::uintptr_t address) { return address - address % getpagesize(); }

}  // namespace

ElfObject::ElfObject(const dl_phdr_info& loaded)
    : base_(loaded.dlpi_addr), segments_(loaded.dlpi_phdr, loaded.dlpi_phnum) {
  const auto dynamic = std::ranges::find(segments_, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == segments_.end()) return;
  const auto value = [&](Elf64_Sxword tag) -> std::uintptr_t {
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(base_ + dynamic->p_vaddr);
    while (entry->d_tag != tag && entry->d_tag != DT_NULL) ++entry;
    return entry->d_tag == tag ? entry->d_un.d_val : 0;
  };
  // The loader adds the base only where the dynamic section is writable.
  const auto table = [&](Elf64_Sxword tag) {
    const std::uintptr_t address = value(tag);
    return reinterpret_cast<const void*>(address != 0 && address < base_ ? base_ + address
                                                                         : address);
  };
  const auto relocations = [&](Elf64_Sxword tag, Elf64_Sxword bytes) {
    return std::span(static_cast<const Elf64_Rela*>(table(tag)), value(bytes) / sizeof(Elf64_Rela));
  };
  symbols_ = static_cast<const Symbol*>(table(DT_SYMTAB));
  names_ = static_cast<const char*>(table(DT_STRTAB));
  hashes_ = static_cast<const std::uint32_t*>(table(DT_GNU_HASH));
  relocations_ = {relocations(DT_RELA, DT_RELASZ), relocations(DT_JMPREL, DT_PLTRELSZ)};
}

const Elf64_Phdr* ElfObject::segment_around(const void* address, Elf64_Word type) const {
  const auto found = std::ranges::find_if(segments_, [&](const Elf64_Phdr& segment) {
    return segment.p_type == type &&
           reinterpret_cast<std::uintptr_t>(address) - base_ - segment.p_vaddr < segment.p_memsz;
  });
  return found != segments_.end() ? &*found : nullptr;
}

bool ElfObject::contains(const void* address) const {
  return segment_around(address, PT_LOAD) != nullptr;
}

const ElfObject::Symbol* ElfObject::definition(std::string_view name) const {
  if (hashes_ == nullptr || hashes_[0] == 0) return nullptr;
  // Four counts and a Bloom filter come first. The lowest bit of a hash ends its chain.
  const std::uint32_t bucket_count = hashes_[0];
  const std::uint32_t first_hashed = hashes_[1];
  const std::uint32_t* buckets = hashes_ + 4 + 2 * hashes_[2];
  const std::uint32_t* chains = buckets + bucket_count;
  std::uint32_t hash = 5381;
  for (const unsigned char letter : name) hash = 33 * hash + letter;
  for (std::uint32_t index = buckets[hash % bucket_count]; index != STN_UNDEF; ++index) {
    const Symbol& symbol = symbols_[index];
    if (symbol.st_shndx != SHN_UNDEF && names_ + symbol.st_name == name) return &symbol;
    if (chains[index - first_hashed] % 2 != 0) break;
  }
  return nullptr;
}

bool ElfObject::is_for_calls(const std::uintptr_t& word) const {
  return std::ranges::count(relocations_[1], reinterpret_cast<std::uintptr_t>(&word) - base_,
                            &Elf64_Rela::r_offset) > 0;
}

void ElfObject::overwrite(const std::uintptr_t& word, std::uintptr_t value) const {
  const std::uintptr_t page = page_of(reinterpret_cast<std::uintptr_t>(&word));
  const Elf64_Word flags = segment_around(&word, PT_LOAD)->p_flags;
  const Elf64_Phdr* sealed = segment_around(&word, PT_GNU_RELRO);
  const bool is_writable =
      (flags & PF_W) != 0 &&
      (sealed == nullptr || page == page_of(base_ + sealed->p_vaddr + sealed->p_memsz));
  const auto protect = [&](int writing) {
    return is_writable ||
           mprotect(reinterpret_cast<void*>(page), 1,
                    PROT_READ | writing | ((flags & PF_X) != 0 ? PROT_EXEC : 0)) == 0;
  };
  if (!protect(PROT_WRITE)) return;
  const_cast<std::uintptr_t&>(word) = value;
  protect(PROT_NONE);
}

}  // namespace landfall
