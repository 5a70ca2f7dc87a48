# Open MPI hung if launchers knew the rendezvous by different ports

**Found by** an independent tester (a model).

**How it showed.** Behind a forwarded port, the first message between machines never arrived.

**Cause.** Each launcher hashed its own port number into the PMIx namespace.

**Fix.** Only the run id and the count of restarts name it.

**Cost.** None.

**Test.** `launch.mpi_names.Names`.
