# A second, guarded `MPI_Finalize` hung a PE

**Found by** an independent tester (a model).

**Cause.** [A first fix](pe-hangs-in-mpi-finalize-at-exit.md) ran the remaining exit handlers within the first call.

**Fix.** That is undone.

**Cost.** None.

**Test.** `shmem.mpich_finalize_awaits_a_pe_that_saves`, which has two such handlers.
