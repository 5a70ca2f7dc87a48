# Under `mpirun`, ranks with their own error handler hang in MPI's calls after a cut

**Open.** No fix was tried.

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** Under `MPI_ERRORS_RETURN`, a rank waits in `MPI_Recv` for one that is paused or cut off. It prints the cause, and waits on.

**Cause.** The preload ends no process that has asked to handle errors, and cannot make MPI's own calls return. `mpirun` acts only once a rank exits.

**Test.** The expected failure `known.own-handler-hangs-in-mpi-call`.
