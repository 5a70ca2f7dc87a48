# A rank that called `MPI_Finalize` alone hung its job

**Found by** an independent tester (a model).

**How it showed.** One rank met bad input, and ended through `MPI_Finalize` without leaving. It waited there, and the others in a collective.

**Cause and fix.** See [late-finalize](../late-finalize.md).

**Test.** `mpi.launched.Finalizing` and `mpi.finalize.fortran_alone`.
