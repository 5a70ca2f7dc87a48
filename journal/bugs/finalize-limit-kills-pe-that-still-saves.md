# The limit on `MPI_Finalize` killed a PE that was still saving

**Found by** an independent tester (a model).

**How it showed.** After `shmem_global_exit(3)`, one PE gave up its wait, and `mpirun` killed the one that it had waited for.

**Cause.** [That limit](pe-hangs-in-mpi-finalize-at-exit.md) held for every status but 0.

**Fix.** It holds only for a PE that reports a fault.

**Cost.** None.

**Test.** None in the project. The tester's script passes.
