// liblandfall_mpi and liblandfall_shmem both define gprof's hook __gmon_start__, and the loader
// binds only the first. So each runs the work of both.
#pragma once

#include "base/elf_object.hpp"

/// A library's own work. `code` lies in the object that has been loaded.
extern "C" [[gnu::visibility("default")]] void landfall_on_load(const void* code);

namespace landfall {

// Not by weak symbols, which would miss a library that comes later, with dlopen.
inline void run_load_hooks(const void* code) {
  ElfObject::for_each([&](const ElfObject& object) {
    if (const ElfObject::Symbol* hook = object.definition("landfall_on_load"))
      reinterpret_cast<decltype(&landfall_on_load)>(object.address_of(*hook))(code);
  });
}

}  // namespace landfall
