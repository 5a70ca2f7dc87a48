#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/error.hpp"
#include "landfall/plain_vector.hpp"

namespace landfall {

/// What a rank asks of the symmetric heap as it joins. Every rank gets the most that any asks.
struct HeapRequest {
  /// Applies if LANDFALL_HEAP is unset. 0 leaves the choice to the library.
  std::size_t default_bytes = 0;
  /// Comes on top, and holds the first allocations. Like ordinary memory it is not reserved, so
  /// only pages that are touched cost anything, and the machine can run out of them.
  std::size_t sparse_bytes = 0;
};

namespace detail {
#if !defined(__GLIBCXX__) || _GLIBCXX_USE_CXX11_ABI
using Gathered = PlainVector<std::string>;
#else
/// The library's std::string is another, and no linker would notice in a virtual call.
struct NeedsGlibcxxUseCxx11Abi {};
using Gathered = NeedsGlibcxxUseCxx11Abi;
#endif

LANDFALL_API void count_in_exit_status(const Error& error) noexcept;
/// For OpenSHMEM. Until this rank calls leave, a thread of its own ends it after a failure, even
/// within MPI, and its Bootstrap says whether that was one.
LANDFALL_API void promise_own_ending();
/// For the preload. MPICH 5 tells the launcher of MPI_Finalize only at exit.
LANDFALL_API void note_mpi_finalized() noexcept;
}  // namespace detail

/// How ranks find each other before the job exists. Job() picks one for the launcher that it finds;
/// implement this to join through anything else. The job's key passes through it.
class LANDFALL_API Bootstrap {
 public:
  Bootstrap() = default;
  Bootstrap(const Bootstrap&) = delete;
  Bootstrap& operator=(const Bootstrap&) = delete;
  virtual ~Bootstrap() = default;

  virtual int rank() const = 0;
  virtual int size() const = 0;

  /// Returns every rank's bytes, by rank. Lengths may differ and may be 0. Called a few times, and
  /// only from Job's constructor. Throws Error(Code::startup) when a rank will never answer.
  virtual detail::Gathered allgather(std::string_view mine) = 0;

  /// Follows the last allgather. Job's constructor returns on no rank before all have called this.
  virtual void joined() noexcept {}
  /// This rank has left the job in good order.
  virtual void left() noexcept {}

  /// Passes on the error that ended the job on this rank, for a launcher's summary. Called at most
  /// once, from any thread. Unless it is overridden, `landfall run` fails even if the rank then
  /// exits with 0.
  virtual void report(const Error& error) noexcept { detail::count_in_exit_status(error); }
};

/// A Bootstrap for anything that has a call like MPI_Allgatherv.
class LANDFALL_API AllgathervBootstrap : public Bootstrap {
 public:
  detail::Gathered allgather(std::string_view mine) final;

 private:
  /// Delivers `bytes[r]` bytes of each rank r at `all + offsets[r]`. `mine` is never null.
  virtual void allgatherv(const void* mine, void* all, const int* bytes, const int* offsets) = 0;
};

/// A second base for a Bootstrap whose library progresses only within its own calls. The job starts
/// with this as its hook: see Job::while_waiting.
class LANDFALL_API WaitingHook {
 public:
  virtual ~WaitingHook() = default;
  virtual void while_waiting() = 0;
};

/// What Job() uses: the bootstrap for `landfall run`, a PMIx or PMI launcher, or a lone process.
/// Throws Error(Code::startup) under a launcher that it cannot talk to.
LANDFALL_API std::unique_ptr<Bootstrap> detect_bootstrap();

}  // namespace landfall
