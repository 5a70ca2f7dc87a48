# In a forked child, `MADV_DONTNEED` can zero initialized statics

**Open.** The expected failure is `known.shmem-madvise-zeroes-table-in-child`.

**Found by** the project itself, in [the same fix for a PE](shmem-failed-madvise-zeroes-initialized-statics.md).

**How it showed.** A write-protected table reads 0 after the call has failed with `EINVAL`. By reading, another thread of the
child can also see zeros during a call that succeeds.

**Cause.** The child's variables are anonymous memory, which the kernel clears before the library can read the first values in.

**Not tried,** for lack of time. The library would have to keep those pages from the kernel's call.
