/* Landfall's extensions to OpenSHMEM. */
#ifndef LANDFALL_SHMEMX_H
#define LANDFALL_SHMEMX_H

#include "landfall/export.h"
#include "shmem.h"

#ifdef __cplusplus
extern "C" {
#endif

/* shmem_fence for the listed PEs only, with the arguments of shmem_pe_quiet. It waits for no other
 * PE, and it slows no traffic to other PEs. */
LANDFALL_API void shmemx_pe_fence(const int* target_pes, size_t npes);
LANDFALL_API void shmemx_ctx_pe_fence(shmem_ctx_t ctx, const int* target_pes, size_t npes);

#ifdef __cplusplus
}
#endif

#endif
