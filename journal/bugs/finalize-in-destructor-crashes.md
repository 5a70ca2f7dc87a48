# A carried call from a global's destructor used freed statics

**Found by** an independent tester (a model), part: mpi.

**How it showed.** Ranks that waited for a late one in such a call died of SIGSEGV.

**Cause.** The libraries are loaded in `MPI_Init`, so their statics are destroyed before the
program's: the set of the library's threads, and the map of error codes.

**Fix.** Neither is ever destroyed.

**Cost.** None.

**Test.** `global_destructor`, under both MPIs, with freed memory overwritten.
