// For the bindings: what OpenSHMEM shares with the library and with the MPI preload.
#pragma once

#include <atomic>
#include <mutex>

#include "landfall/export.h"

namespace landfall::detail {

/// A peer's access to a static variable holds this from its look at the page to its last store.
LANDFALL_API std::recursive_mutex& pe_protection_mutex() noexcept;

/// After shmem_global_exit, the preload's job sees ranks die though nothing has failed.
struct GlobalExit {
  bool (*has_begun)();
  /// Ends this PE with that call's status, and does not return.
  void (*follow)();
  /// This thread is in MPI_Finalize, to which some PE will never come. False unless
  /// the PE is ending already.
  bool (*limit_mpi_finalize)();
};

/// Null before shmem_init.
LANDFALL_API std::atomic<const GlobalExit*>& pe_global_exit() noexcept;
LANDFALL_API bool pe_is_after_global_exit();

// These do nothing unless `landfall run` has started the PE.

/// Says whether this PE ends without its exit handlers, to the PEs of its launcher.
LANDFALL_API void pe_set_has_skipped(bool has_skipped) noexcept;
LANDFALL_API bool pe_has_any_skipped() noexcept;
/// An exit handler finalizes MPI after the job's end. The launcher lets it do without lost ranks.
LANDFALL_API void pe_note_mpi_finalize() noexcept;

}  // namespace landfall::detail
