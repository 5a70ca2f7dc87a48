# A PE that called MPI_Finalize at exit stayed for its whole grace

**Found by** an independent tester (a model).

**How it showed.** After a PE was killed, the job ended in 36 s. On 0.5.0 it took 2 s.

**Cause.** [PEs within MPI end by themselves](shmem-with-mpi-loses-output-and-status.md), and `MPI_Finalize` waited for the dead one.

**Fix.** Before its handlers, the PE sets an attribute on `MPI_COMM_SELF`, whose callback is the first thing that `MPI_Finalize` runs. That calls `exit` again, and glibc goes on with the next handler.
The rest of the handler that made the call is left out.

**Considered.** A deadline for the handlers would cut slow ones short. An answer from the launcher would let any program's `MPI_Finalize` succeed in a failed job.

**Test.** `shmem.mpi_finalize_after_a_death` and `shmem.mpi_finalize_after_global_exit`.
