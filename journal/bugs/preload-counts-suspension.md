# Under the MPI preload, a suspension in `MPI_Init` counted against the start-up timeout

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A job that was suspended just as its ranks came out of MPI's own start-up ended with "not every rank joined". 0.4.0 had it too.

**Cause.** The wait for the library's copy of the world had a deadline by the clock.

**Fix.** It counts only the time for which the rank runs.

**Cost.** None.

The wait under PMIx had [the same mistake](pmix-poll-counts-suspension.md).

**Test.** `mpi.around_init.suspension`.
