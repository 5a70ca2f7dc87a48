/* Part of landfall/mpi.h and landfall/mpi.hpp. */
#ifndef LANDFALL_MPI_PROGRESS_H
#define LANDFALL_MPI_PROGRESS_H

#include <mpi.h>

#include "landfall/export.h"

#ifdef __cplusplus
extern "C" {
#endif
/** Whether the program's other threads have all slept since this thread last asked, in waits that
 * only another of its threads can end. */
LANDFALL_API int lf_other_threads_are_parked(void);
/** Stands for the job that this thread forms next. Null if memory is short. */
LANDFALL_API void* lf_mpi_next_job(void);
/** Meets that job's other ranks in MPI_Finalize, and aborts it if they are in another call. */
LANDFALL_API int lf_mpi_finalizes(MPI_Comm self, int key, void* job, void* unused);
/** Keeps the library of that function loaded. MPICH's for Fortran relays the callbacks below. */
LANDFALL_API void lf_mpi_keep_loaded(void* function);
/** lf_mpi_finalizes, and the attribute's other callback, as MPI calls them for Fortran. */
LANDFALL_API void lf_mpi_fortran_finalizes(void* self, void* key, void** job, void* unused,
                                           int* error);
LANDFALL_API void lf_mpi_fortran_copies_nothing(void* self, void* key, void* unused, void* job,
                                                void* copy, int* is_copied, int* error);
#ifdef __cplusplus
}
#endif

static inline int lf_mpi_query_nothing(void* state, MPI_Status* status) {
  (void)state;
  (void)status;
  return MPI_SUCCESS;
}

static inline int lf_mpi_free_nothing(void* state) {
  (void)state;
  return MPI_SUCCESS;
}

static inline int lf_mpi_cancel_nothing(void* state, int is_complete) {
  (void)state;
  (void)is_complete;
  return MPI_SUCCESS;
}

/** Precedes a join. A rank that called MPI_Finalize alone would otherwise wait there for ranks that
 * wait for it in Landfall. MPI_Finalize begins by deleting the attributes of MPI_COMM_SELF. */
/* NOLINTNEXTLINE(modernize-redundant-void-arg): this header is C. */
static inline void lf_mpi_watch_finalize(void) {
  int key = MPI_KEYVAL_INVALID;
  /* NOLINTNEXTLINE(modernize-use-nullptr): this header is C. */
  if (PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, lf_mpi_finalizes, &key, NULL)) return;
  PMPI_Comm_set_attr(MPI_COMM_SELF, key, lf_mpi_next_job());
  PMPI_Comm_free_keyval(&key);
}

/** Runs MPI's progress engine once, if this thread may call MPI. Without that, a rank that waits in
 * Landfall would hold up its pending sends, and the ranks that wait for them. */
static inline void lf_mpi_progress(void* context) {
  MPI_Request unfinished = MPI_REQUEST_NULL;
  int finished = 0;
  int level = 0;
  int is_main = 0;
  int done = 0;
  PMPI_Finalized(&finished);
  if (finished) return;
  PMPI_Query_thread(&level);
  PMPI_Is_thread_main(&is_main);
  /* Under MPI_THREAD_SERIALIZED, any other thread that runs may be in MPI just now. */
  if (level == MPI_THREAD_MULTIPLE ||
      (level == MPI_THREAD_SERIALIZED ? lf_other_threads_are_parked() : is_main)) {
    /* Not a probe: MPICH makes no progress for one on a communicator of one process. */
    if (PMPI_Grequest_start(lf_mpi_query_nothing, lf_mpi_free_nothing, lf_mpi_cancel_nothing,
                            context, &unfinished) != MPI_SUCCESS) {
      return;
    }
    PMPI_Test(&unfinished, &done, MPI_STATUS_IGNORE);
    PMPI_Grequest_complete(unfinished);
    PMPI_Request_free(&unfinished);
  }
}

#endif
