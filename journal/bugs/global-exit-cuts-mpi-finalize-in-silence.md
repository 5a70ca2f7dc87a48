# `shmem_global_exit(0)` cut `MPI_Finalize` short, and lost results

**Found by** an independent tester (a model).

**Cause.** [A first fix](pe-hangs-in-mpi-finalize-at-exit.md) turned that call into `exit`.

**Fix.** That is undone. The call gets a deadline, and only after a failure.

**Cost.** [The call could wait for a PE that computed](global-exit-0-hangs-in-mpi-finalize.md).

**Test.** `shmem.mpi_finalize_after_global_exit`.
