# A `MADV_DONTNEED` that failed had zeroed initialized statics

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** A table of 7s read 0 after `EINVAL`, if it was write-protected, `main` had called `pthread_exit`, or the loader
was run by name.

**Cause.** [An earlier fix](shmem-madvise-does-not-clear-statics.md) punched the pages out before it knew that it could fill them
again.

**Fix.** Pages that come from the executable are only written over, so a failure leaves them as they were. The file is opened
through `/proc/thread-self`, which outlasts `main`. [A forked child](shmem-madvise-zeroes-table-in-child.md) needed a fix of its own.

**Cost.** Such pages keep their memory after `MADV_DONTNEED`.

**Test.** `shmem.dropped_table_is_protected`.
