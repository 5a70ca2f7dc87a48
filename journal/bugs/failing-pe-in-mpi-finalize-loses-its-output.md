# A failing PE in `MPI_Finalize` lost its output and status under mpiexec

**Found by** an independent tester (a model).

**How it showed.** PE 0 logged why it failed and returned 3, while PE 1 computed. The job ended with 1 and an empty log.

**Cause.** [The limit on that call](failing-pe-hangs-in-mpi-finalize.md) ended the job without a flush, and `mpiexec` killed PE 0 once PE 1 had exited.

**Fix.** It flushes first, and the others exit with its status.

**Cost.** None.

**Test.** `shmem.a_failing_pe_in_mpich_finalize_keeps_its_output`, which fails without the fix.
