# Under Open MPI 5, MPI_ERRORS_ABORT turned off the watch for faults

**Found by** an independent tester (a model).

**How it showed.** A rank in one of MPI's own calls printed the cause of a fault, and stayed.

**Cause.** The backend is built on Open MPI 4, which lacks that handler, and so took it for the program's own.

**Fix.** It looks the handler up in the program's MPI. A first try took the object's own symbol, and failed: the program has a copy of that object.

**Cost.** None.

**Test.** `openmpi5.launched.Handlers`, which needs `OPENMPI_PREFIX`. CI has no Open MPI 5.
