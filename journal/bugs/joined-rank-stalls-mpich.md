# A joined rank that waited did not move MPICH

**Found by** an independent tester (a model), part: mpi.

**How it showed.** With an `MPI_Isend` or `MPI_Iallreduce` pending, a rank in `lf_barrier` and its
peer in `MPI_Wait` hung for ever.

**Cause.** The hook probed a communicator of one process, for which MPICH runs no progress. The
tests ran only under the default MPI.

**Fix.** The hook, in C and in Fortran, tests a generalized request that is not complete. That needs
no communicator, so it also serves a world of one rank that has spawned others.

**Cost.** The C hook is in a header, so programs must be compiled again. Fortran programs must be
linked again.

**Test.** `mpich.pending_send.c`, `.cpp` and `.fortran`, which now also have a collective of MPI's
pending.
