#include "imports.hpp"

#include <dlfcn.h>

#include "base/elf_object.hpp"

namespace landfall::shmem {
namespace {

const char kInThisLibrary = 0;

/// How many objects the loader has finished. It lists one before it has bound it.
std::size_t count_bound_objects() {
  std::size_t count = 0;
  ElfObject::for_each([&](const ElfObject& /*object*/) { ++count; });
  Dl_info unused{};
  dladdr(&kInThisLibrary, &unused);  // Waits for another thread's dlopen.
  return count;
}

}  // namespace

// Not dlsym, which may give the executable's stub, and that would lead back to a replacement.
std::uintptr_t definition_of(std::string_view name) {
  std::uintptr_t first = 0;
  ElfObject::for_each([&](const ElfObject& object) {
    const ElfObject::Symbol* symbol = object.definition(name);
    if (first == 0 && symbol != nullptr) first = object.address_of(*symbol);
  });
  return first;
}

std::uintptr_t c_library_definition_of(std::string_view name) {
  std::uintptr_t found = 0;
  ElfObject::for_each([&](const ElfObject& object) {
    const ElfObject::Symbol* symbol = object.definition(name);
    if (symbol != nullptr && object.definition("gnu_get_libc_version") != nullptr)
      found = object.address_of(*symbol);
  });
  return found;
}

bool is_defined_by_executable(std::string_view name) {
  bool found = false;
  ElfObject::for_each([&, index = 0](const ElfObject& object) mutable {
    if (index++ == 0) found = object.definition(name) != nullptr;
  });
  return found;
}

bool was_loaded_earlier(std::uintptr_t address) {
  bool is_earlier = true;
  bool found = false;
  ElfObject::for_each([&](const ElfObject& object) {
    is_earlier = is_earlier && !object.contains(&kInThisLibrary);
    found = found || (is_earlier && object.contains(reinterpret_cast<const void*>(address)));
  });
  return found;
}

bool is_imported(std::string_view name, const std::function<bool(std::uintptr_t)>& counts) {
  bool found = false;
  ElfObject::for_each([&](const ElfObject& object) {
    if (object.contains(&kInThisLibrary) || object.definition("lf_join") != nullptr) return;
    object.for_each_import([&](const std::uintptr_t& word, const char* import, bool /*weak*/) {
      found = found || (import == name && counts(word));
    });
  });
  return found;
}

void redirect(std::string_view name, std::uintptr_t replacement) {
  const std::uintptr_t original = definition_of(name);
  if (original == 0) return;
  const std::size_t count = count_bound_objects();
  ElfObject::for_each([&, index = std::size_t{0}](const ElfObject& object) mutable {
    if (index++ < count && !object.contains(&kInThisLibrary))
      object.redirect(name, original, replacement);
  });
}

void redirect_in(const void* code, std::string_view name, std::uintptr_t replacement) {
  const std::uintptr_t original = definition_of(name);
  if (original == 0) return;
  ElfObject::for_each([&](const ElfObject& object) {
    if (object.contains(code) && !object.contains(&kInThisLibrary))
      object.redirect(name, original, replacement);
  });
}

}  // namespace landfall::shmem
