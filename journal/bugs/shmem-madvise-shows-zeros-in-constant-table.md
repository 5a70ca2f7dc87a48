# During a `MADV_DONTNEED`, an initialized table read as zeros

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** Another PE's gets returned 0 from a table of 7s that nobody wrote.

**Cause.** [An earlier fix](shmem-madvise-does-not-clear-statics.md) punched the pages out, and then read them in again.

**Fix.** They are only written over. Just the pages for which the executable has nothing are punched out.

**Cost.** Initialized pages are not freed even for a moment; they were filled again before, too.

**Test.** `shmem.dropped_table_is_read_meanwhile`.
