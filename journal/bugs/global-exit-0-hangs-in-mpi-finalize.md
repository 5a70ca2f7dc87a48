# After `shmem_global_exit`, `MPI_Finalize` at exit waited for a PE that computed

**Open** under `mpiexec` without the preload, as in 0.5.0. Nothing there tells a PE that is gone from [one that still saves](finalize-limit-kills-pe-that-still-saves.md).
Open MPI 5 also aborts by itself, with status 14, if it had a TCP connection to that PE. No test shows that.

**Found by** an independent tester (a model).

**How it showed.** The job stalled for `--grace`, failed, and lost `ofstream` output. With the preload it failed at once.

**Cause.** The computing PE is ended without its handlers, and [the limit](pe-hangs-in-mpi-finalize-at-exit.md) held only after a fault.

**Fix.** PEs mark on their launcher's board that they skip their handlers, and that they finalize MPI after the job's end.

- The launcher answers a fence of such PEs that lacks a rank, and does not fail the job. Open MPI's call then returns, and all later handlers run.
- The limit also holds once a PE has skipped its handlers, or the preload's job has lost one. The preload raises no error for that.

**Tried and failed.** Two earlier fixes lost results. Then the PMI server counted a lost PE as present in its barrier. MPICH 4 still waited on that PE's launcher,
though not on others, so there the PE says that it skips the remaining handlers. The first draft also called MPI from within an error handler, on which MPICH aborts.

**Cost.** Under MPICH such a job takes 4 s to end.

**Test.** `shmem.mpi_finalize_*`, `shmem.mpich_finalize_*` and `shmem.global_exit_from_an_mpi_handler`. The expected failure is `known.mpiexec-waits-for-pe-that-computed`.
