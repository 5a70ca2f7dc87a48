# Behind a pipe, an MPI member that gave up counted as finished

**Found by** an independent tester (a model).

**How it showed.** It called `MPI_Finalize` and exited with 1 before its join, and `landfall finished` said yes.

**Cause.** For a program without a job, the launcher [went by `MPI_Finalize` alone](failure-before-join-counts-as-finished.md).

**Fix.** The launcher opens a pidfd for each program in `MPI_Init`, and says no if that shows a failure. The bug stays before Linux 6.15, where only the script learns the status.

**Cost.** One look at `/proc` for each MPI program.

**Test.** `restart.mpi_members.Members`.
