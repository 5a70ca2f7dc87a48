/* Joins a C program's job through an MPI communicator. Header-only, so that liblandfall depends on
 * no MPI. It calls the PMPI_ names, which profilers do not see. */
#ifndef LANDFALL_MPI_H
#define LANDFALL_MPI_H

#include <mpi.h>

#include "landfall/landfall.h"
#include "landfall/mpi_progress.h"

static inline lf_status lf_mpi_allgather(void* context, const void* mine, void* all,
                                         const int* bytes, const int* offsets) {
  MPI_Comm communicator = *(MPI_Comm*)context;
  int rank = 0;
  PMPI_Comm_rank(communicator, &rank);
  const int result =
      PMPI_Allgatherv(mine, bytes[rank], MPI_BYTE, all, bytes, offsets, MPI_BYTE, communicator);
  if (result == MPI_SUCCESS) return LF_OK;
  char reason[MPI_MAX_ERROR_STRING];
  int length = 0;
  PMPI_Error_string(result, reason, &length);
  return lf_fail(LF_STARTUP, reason);
}

/** Collective over the communicator, which is used only during the call. Ranks keep their numbers.
 * The job keeps MPI moving while it waits, until lf_while_waiting gives it another hook. */
static inline lf_status lf_join_mpi(MPI_Comm communicator, lf_job** job) {
  int started = 0;
  int finished = 0;
  int inter = 0;
  PMPI_Initialized(&started);
  PMPI_Finalized(&finished);
  if (!started || finished) {
    return lf_fail(LF_INVALID_ARGUMENT, "lf_join_mpi: call it between MPI_Init and MPI_Finalize");
  }
  if (communicator == MPI_COMM_NULL || PMPI_Comm_test_inter(communicator, &inter) || inter) {
    return lf_fail(LF_INVALID_ARGUMENT, "lf_join_mpi: communicator is no intra-communicator");
  }
  lf_bootstrap bootstrap = {0, 0, lf_mpi_allgather, &communicator};
  PMPI_Comm_rank(communicator, &bootstrap.rank);
  PMPI_Comm_size(communicator, &bootstrap.size);
  lf_mpi_watch_finalize();
  const lf_status status = lf_join_with(&bootstrap, job);
  /* NOLINTNEXTLINE(modernize-use-nullptr): this header is C. */
  return status == LF_OK ? lf_while_waiting(*job, lf_mpi_progress, NULL) : status;
}

#endif
