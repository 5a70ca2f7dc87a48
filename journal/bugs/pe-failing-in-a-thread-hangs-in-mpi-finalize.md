# A PE whose second thread exits with an error hangs in `MPI_Finalize`

**Found by** an independent tester (a model).

**How it showed.** An OpenMP worker called `exit(3)` with `MPI_Finalize` in an exit handler, and the other PE was in a barrier. Nothing ended, in 0.5.0 too.

**Cause.** Only the main thread's exit arms [the limit](failing-pe-hangs-in-mpi-finalize.md). MPI wants that thread to finalize, and a plain MPI program would hang too.

**Open.** No fix was tried.

**Not chosen.** To arm it from the exit handler of `shmem_init`. A PE that still saves in a newer handler would not be known to exit, and would be ended.
An `exit` of the library's own would come in time, but may set the attribute only under `MPI_THREAD_MULTIPLE`.

**Test.** `known.pe-failing-in-a-thread-hangs-in-mpi-finalize`.
