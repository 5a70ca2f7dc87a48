# A PE that returned an error hung in `MPI_Finalize` at exit

**Found by** an independent tester (a model).

**How it showed.** One PE returned 3 with `MPI_Finalize` in an exit handler, and the others were in a barrier. Nothing ever ended, in 0.5.0 too.

**Cause.** A failing PE ends the job after its handlers, since they may still make calls.

**Fix.** It also ends the job once that handler has taken 4 s. PEs that have begun their own exit go on with their handlers then, since it may only have waited for one that saves.
A PE's stay under `mpirun` counts from that handler's end. In a first draft it had run out by then, and `mpirun` killed the saver before its later handlers.

**Cost.** A PE that still computes in `main` is ended after those 4 s, as it is at once without that handler.

**Test.** `shmem.mpi_finalize_of_a_failing_pe` and `shmem.mpi_finalize_awaits_a_failing_pe_that_saves`.
