# Communicators from a session that began before MPI_Init were carried at any thread level

**Found by** an independent tester (a model), part: leads.

**How it showed.** The report showed a call carried on a communicator split from such a session's,
under `MPI_THREAD_SINGLE`.

**Cause.** The session was noted in the runtime, which `MPI_Init` makes.

**Fix.** `MPI_Session_init` sets a flag of the process.

**Cost.** None.

**Test.** `mpich.session`, whose session begins before `MPI_Init`.
