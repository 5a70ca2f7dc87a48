# In a forked child, `MADV_DONTNEED` could zero initialized statics

**Found by** the project itself, in [the same fix for a PE](shmem-failed-madvise-zeroes-initialized-statics.md).

**How it showed.** A write-protected table read 0 after the call had failed with `EINVAL`. Another thread of the
child also saw zeros during a call that succeeded.

**Cause.** The child's variables are anonymous memory, which the kernel clears before the library can read the first values in.

**Fix.** In a child the call is split, and the kernel gets only the pages for which the executable has nothing. The others are
written over, as in a PE. `msync` says whether they are unmapped or locked, so those errors stay.

**Cost.** A few more system calls for such a call in a child.

**Test.** `shmem.dropped_table_is_protected_in_a_child` and `shmem.dropped_table_is_read_meanwhile_in_a_child`.
