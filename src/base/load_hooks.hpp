#pragma once

// liblandfall_mpi and liblandfall_shmem both define gprof's hook __gmon_start__, and the loader
// binds only the first. So each calls these, which are null for a library that is not loaded.

extern "C" {
[[gnu::weak, gnu::visibility("default")]] void landfall_mpi_on_load();
/// `code` lies in the object that has been loaded.
[[gnu::weak, gnu::visibility("default")]] void landfall_shmem_on_load(const void* code);
}

namespace landfall {

inline void run_load_hooks(const void* code) {
  if (landfall_mpi_on_load != nullptr) landfall_mpi_on_load();
  if (landfall_shmem_on_load != nullptr) landfall_shmem_on_load(code);
}

}  // namespace landfall
