# Another user's calls held up an MPICH job

**Found by** an independent tester (a model).

**Cause.** The server for MPI accepted calls until none waited, [as the writer did](other-users-calls-starve-writer.md).

**Fix.** It returns after each call.

**Cost.** None.

**Test.** `unit.Strangers.CannotKeepTheServerOfMpiFromItsRanks`.
