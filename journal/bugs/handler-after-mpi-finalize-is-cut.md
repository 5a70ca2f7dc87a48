# A failing PE's exit handler was cut off after its `MPI_Finalize`

**Found by** an independent tester (a model).

**How it showed.** All PEs returned 3. Their handler finalized MPI and then saved results through OpenSHMEM for 6 s. Half of the results were lost.

**Cause.** [The limit on that call](failing-pe-hangs-in-mpi-finalize.md) timed the whole handler.

**Fix.** The job ends only if MPI has not. Open MPI's `MPI_Finalized` says yes before the wait, so its exported `ompi_mpi_state` is asked.

**Cost.** None.

**Test.** `shmem.a_handler_goes_on_after_mpi_finalize` and its twin for MPICH, which fail without the fix.
