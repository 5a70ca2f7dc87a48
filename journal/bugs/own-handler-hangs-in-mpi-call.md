# Under `mpirun`, ranks with their own error handler hung in MPI's calls after a cut

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** Under `MPI_ERRORS_RETURN`, which mpi4py sets, a rank waited in `MPI_Recv` for one that was paused or cut off. It printed the cause, and waited on.

**Cause.** The preload ended no process that had asked to handle errors, and `mpirun` acts only once a rank exits.

**Fix.** The preload now also sees the receives, probes, window calls and collective file calls, and counts each call that it passes on.
After a fault it ends a rank that stands still in them. One that computes still gets the error in its next carried call. It first flushes all C streams and Fortran units, where it flushed only `stdout`.

**Considered.** To make those calls return, each would have to become a loop of tests. MPI would keep the buffers, and a blocking collective does not match a started one.

**Cost.** Two atomic additions for each such call.

**Test.** `test_a_rank_with_its_own_handler_does_not_wait_in_mpi_for_ever` in `launched.Handlers`, under both MPIs.
