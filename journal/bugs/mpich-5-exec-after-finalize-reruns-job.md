# Under MPICH 5, `exec` after `MPI_Finalize` runs a finished job again

**Found by** an independent tester (a model).

**How it shows.** A rank calls `exec` or `_exit(0)` after `MPI_Finalize`. The launcher says that it "exited without MPI_Finalize", repeats the job for every restart, and exits with 1.

**Cause.** The launcher takes PMI's `finalize` for `MPI_Finalize`, and MPICH 5 sends that only at `exit`.

**Tried.** `MPIR_CVAR_FINALIZE_ATEXIT` does not change that. Nor can the launcher read it from other requests. Over UCX, MPICH 5.0.2 makes one barrier in `MPI_Finalize`, like the one that may end `MPI_Init`.
Over OFI it sends nothing at all, so a rank that has finalized and one that has not look the same.

**Not chosen.** To accept every exit with 0, since the others would wait without end for a rank that exits early. To report from a callback on `MPI_COMM_SELF`,
since that runs as `MPI_Finalize` begins, and a rank that then waited in it for a lost machine would not be watched.

**Fix.** The launcher [preloads a library](../late-finalize.md) that reports the return of `MPI_Finalize`.

**Test.** `restart.mpi_endings.LateFinalize`, which holds back the request of MPICH 4.
