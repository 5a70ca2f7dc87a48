# A user's `libmpiom` was taken for MPI

**Found by** an independent tester (a model).

**How it showed.** A PE ran its exit handlers and destructors beside a live thread of that library, which may still use what they free.

**Cause.** MPI's threads do not count, and MPI's code was known by the first letters of its file's name. `libpsmile` passed for `libpsm` too.

**Fix.** A name must end where the known one does. A file that only begins with `libmpi` must define `PMPI_Init`, as vendors' libraries do.

**Cost.** One more search of the loaded objects for such a file.

**Test.** `shmem.thread_of_lib*_is_the_programs`.
