// Reads and edits the dynamic symbols of what is loaded, without a call of the loader's that could
// run constructors out of turn.
#pragma once

#include <link.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace landfall {

/// The program or one of its libraries, as loaded and relocated.
class ElfObject {
 public:
  using Symbol = Elf64_Sym;

  explicit ElfObject(const dl_phdr_info& loaded);

  /// Visits every object, in the order of loading.
  template <class Visit>
  static void for_each(Visit visit) {
    dl_iterate_phdr(
        [](dl_phdr_info* loaded, std::size_t /*size*/, void* visitor) {
          (*static_cast<Visit*>(visitor))(ElfObject(*loaded));
          return 0;
        },
        &visit);
  }

  bool contains(const void* address) const;
  /// Null if the object does not export `name`, or has no GNU hash table.
  const Symbol* definition(std::string_view name) const;
  std::uintptr_t address_of(const Symbol& symbol) const { return base_ + symbol.st_value; }

  /// Visits each word that the loader binds to a symbol of another object, with the symbol's name
  /// and whether the reference is weak.
  template <class Visit>
  void for_each_import(Visit visit) const {
    for (const std::span<const Elf64_Rela> table : relocations_) {
      for (const Elf64_Rela& relocation : table) {
        if (ELF64_R_SYM(relocation.r_info) == STN_UNDEF) continue;
        const Symbol& symbol = symbols_[ELF64_R_SYM(relocation.r_info)];
        if (symbol.st_shndx != SHN_UNDEF) continue;
        visit(*reinterpret_cast<const std::uintptr_t*>(base_ + relocation.r_offset),
              names_ + symbol.st_name, ELF64_ST_BIND(symbol.st_info) == STB_WEAK);
      }
    }
  }

  /// Whether only calls go through that word. Another import may be a variable of the object's.
  bool is_for_calls(const std::uintptr_t& word) const;

  /// Changes a word of the object, even a read-only one, unless the system forbids that.
  void overwrite(const std::uintptr_t& word, std::uintptr_t value) const;

 private:
  const Elf64_Phdr* segment_around(const void* address, Elf64_Word type) const;

  std::uintptr_t base_;
  std::span<const Elf64_Phdr> segments_;
  const Symbol* symbols_ = nullptr;
  const char* names_ = nullptr;
  const std::uint32_t* hashes_ = nullptr;
  std::array<std::span<const Elf64_Rela>, 2> relocations_;  ///< Of data, and of calls.
};

}  // namespace landfall
