# The limit on `MPI_Finalize` killed a PE that was still saving

**Found by** an independent tester (a model).

**How it showed.** After `shmem_global_exit(3)`, one PE gave up its wait, and `mpirun` killed the one that it had waited for.

**Cause.** [That limit](pe-hangs-in-mpi-finalize-at-exit.md) held for every status but 0.

**Fix.** It holds only for a PE that reports a fault, or [knows that another is gone](global-exit-0-hangs-in-mpi-finalize.md).

**Cost.** None.

**Test.** `shmem.mpi_finalize_awaits_a_pe_that_saves`, and the same under MPICH.
