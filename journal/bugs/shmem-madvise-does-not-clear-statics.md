# After `shmem_init`, `MADV_DONTNEED` does not clear a static array

**Open.** The expected failure is `known.shmem-madvise-does-not-clear-statics`.

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed.** The call succeeded, and the array kept its contents instead of reading as zeros.

**Cause.** The variables lie in a shared mapping, so that the engine and the node's other PEs reach them. There the
call drops only the page tables.

**Tried and failed.** In thought only. `MADV_REMOVE` clears such pages, but the library would have to replace `madvise` to use it.
That misses direct system calls and a library that is loaded late, and would not give initialized variables their first values
back. It would also stand before the hooks by which MPI libraries keep their registered memory right.
