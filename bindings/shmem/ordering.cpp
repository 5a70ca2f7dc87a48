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

void for_all(const char* call, void (Job::*operation)()) {
  order_stores();
  guarded(call, [&] { (job().*operation)(); });
}

void for_each(const char* call, void (Job::*operation)(int), shmem_ctx_t context, const int* pes,
              std::size_t count) {
  if (context == SHMEM_CTX_INVALID) return;
  order_stores();
  guarded(call, [&] {
    for (const int pe : std::span(pes, count)) {
      (job().*operation)(Target{call, context, pe}.world_rank());
    }
  });
}

}  // namespace

void shmem_fence() { for_all(__func__, &Job::fence_all); }
void shmem_quiet() { for_all(__func__, &Job::flush_all); }

void shmem_ctx_fence(shmem_ctx_t ctx) {
  if (ctx != SHMEM_CTX_INVALID) for_all(__func__, &Job::fence_all);
}

void shmem_ctx_quiet(shmem_ctx_t ctx) {
  if (ctx != SHMEM_CTX_INVALID) for_all(__func__, &Job::flush_all);
}

void shmem_pe_quiet(const int* target_pes, size_t npes) {
  for_each(__func__, &Job::flush, SHMEM_CTX_DEFAULT, target_pes, npes);
}

void shmem_ctx_pe_quiet(shmem_ctx_t ctx, const int* target_pes, size_t npes) {
  for_each(__func__, &Job::flush, ctx, target_pes, npes);
}

void shmemx_pe_fence(const int* target_pes, size_t npes) {
  for_each(__func__, &Job::fence, SHMEM_CTX_DEFAULT, target_pes, npes);
}

void shmemx_ctx_pe_fence(shmem_ctx_t ctx, const int* target_pes, size_t npes) {
  for_each(__func__, &Job::fence, ctx, target_pes, npes);
}
