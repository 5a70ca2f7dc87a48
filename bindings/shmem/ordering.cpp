// Fences and quiets. All contexts share one stream of operations, so each covers the others too.
#include <atomic>
#include <span>

#include "shmemx.h"
#include "teams.hpp"

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global
using landfall::Job;

namespace {

/// OpenSHMEM orders the caller's plain stores too, which a weakly ordered processor would not.
void order_stores() { std::atomic_thread_fence(std::memory_order_seq_cst); }

/// Such stores go to this PE, and can follow its puts to itself only once those have landed.
void fence(Job& job, int rank) {
  if (rank == job.rank()) return job.flush(rank);
  job.fence(rank);
}

void fence_all(Job& job) {
  job.fence_all();
  job.flush(job.rank());
}

void flush(Job& job, int rank) { job.flush(rank); }
void flush_all(Job& job) { job.flush_all(); }

void for_all(const char* call, void (*operation)(Job&), shmem_ctx_t context) {
  if (context == SHMEM_CTX_INVALID) return;
  check_context(call, context);
  order_stores();
  guarded(call, [&] { operation(job()); });
}

void for_each(const char* call, void (*operation)(Job&, int), shmem_ctx_t context, const int* pes,
              std::size_t count) {
  if (context == SHMEM_CTX_INVALID) return;
  check_context(call, context);
  order_stores();
  guarded(call, [&] {
    for (const int pe : std::span(pes, count)) {
      operation(job(), Target{call, context, pe}.world_rank());
    }
  });
}

}  // namespace

void shmem_fence() { for_all(__func__, fence_all, SHMEM_CTX_DEFAULT); }
void shmem_quiet() { for_all(__func__, flush_all, SHMEM_CTX_DEFAULT); }
void shmem_ctx_fence(shmem_ctx_t ctx) { for_all(__func__, fence_all, ctx); }
void shmem_ctx_quiet(shmem_ctx_t ctx) { for_all(__func__, flush_all, ctx); }

void shmem_pe_quiet(const int* target_pes, size_t npes) {
  for_each(__func__, flush, SHMEM_CTX_DEFAULT, target_pes, npes);
}

void shmem_ctx_pe_quiet(shmem_ctx_t ctx, const int* target_pes, size_t npes) {
  for_each(__func__, flush, ctx, target_pes, npes);
}

void shmemx_pe_fence(const int* target_pes, size_t npes) {
  for_each(__func__, fence, SHMEM_CTX_DEFAULT, target_pes, npes);
}

void shmemx_ctx_pe_fence(shmem_ctx_t ctx, const int* target_pes, size_t npes) {
  for_each(__func__, fence, ctx, target_pes, npes);
}
