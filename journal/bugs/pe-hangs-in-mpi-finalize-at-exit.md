# A PE that calls MPI_Finalize at exit stays for its whole grace

**Open.** No fix has been tried.

**Found by** an independent tester (a model).

**How it shows.** After a PE was killed, the job ended in 36 s. On 0.5.0 it took 2 s.

**Cause.** [PEs within MPI now end by themselves](shmem-with-mpi-loses-output-and-status.md), but one that runs its exit handlers hangs there. That fix stays, since the lost output was worse.

**Test.** `known.pe-hangs-in-mpi-finalize-at-exit`.
