# Under MPICH 5, `exec` after `MPI_Finalize` runs a finished job again

**Open.**

**Found by** an independent tester (a model).

**How it shows.** A rank calls `exec` or `_exit(0)` after `MPI_Finalize`. The launcher says that it "exited without MPI_Finalize", repeats the job for every restart, and exits with 1.

**Cause.** The launcher takes PMI's `finalize` for `MPI_Finalize`, and MPICH 5 sends that only at `exit`.

**Tried.** `MPIR_CVAR_FINALIZE_ATEXIT` does not change that.

**Test.** None, since CI lacks MPICH 5.
