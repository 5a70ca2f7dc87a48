# A PE that called MPI_Finalize at exit stayed for its whole grace

**Found by** an independent tester (a model).

**How it showed.** After a PE was killed, the job ended in 36 s. On 0.5.0 it took 2 s.

**Cause.** [PEs within MPI end by themselves](shmem-with-mpi-loses-output-and-status.md), and `MPI_Finalize` waited for the dead one.

**Fix.** A PE that reports a fault sets an attribute on `MPI_COMM_SELF`, whose callback is the first thing that `MPI_Finalize` runs. From then on that handler has 4 s.
After those the PE says that it skips the rest.

**Tried and undone.** The callback called `exit` again, so that glibc went on with the next handler. An independent tester (a model) lost an `ofstream` that way with status 0,
and a second, guarded `MPI_Finalize` hung within the first.

**Cost.** A PE that runs out of those 4 s loses its later handlers.

**Test.** `shmem.mpi_finalize_after_a_death` and `shmem.mpi_finalize_after_global_exit`.
