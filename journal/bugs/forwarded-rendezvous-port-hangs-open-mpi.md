# Open MPI hung if launchers knew the rendezvous by different ports

**Found by** an independent tester (a model).

**How it showed.** Behind a forwarded port, the first message between machines never arrived.

**Cause.** Each launcher hashed its own port number into the PMIx namespace.

**Fix.** [Node 0 draws the name](two-jobs-get-one-mpi-name.md), and sends it with the word to start.

**Cost.** None.

**Test.** `launch.mpi_names.Names`.
