/* Part of landfall/mpi.h and landfall/mpi.hpp. */
#ifndef LANDFALL_MPI_PROGRESS_H
#define LANDFALL_MPI_PROGRESS_H

#include <mpi.h>

/** Runs MPI's progress engine once, if this thread may call MPI. Without that, a rank that waits in
 * Landfall would hold up its pending sends, and the ranks that wait for them. */
static inline void lf_mpi_progress(void* context) {
  /* A probe that finds a message makes no progress, so this one names an unlikely tag. */
  const int unlikely_tag = 32749;
  int finished = 0;
  int level = 0;
  int is_main = 0;
  int found = 0;
  (void)context;
  PMPI_Finalized(&finished);
  if (finished) return;
  PMPI_Query_thread(&level);
  PMPI_Is_thread_main(&is_main);
  /* Under MPI_THREAD_SERIALIZED, any other thread may be in MPI just now. */
  if (level == MPI_THREAD_MULTIPLE || (level < MPI_THREAD_SERIALIZED && is_main)) {
    PMPI_Iprobe(0, unlikely_tag, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
  }
}

#endif
