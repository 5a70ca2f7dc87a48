# After `shmem_init`, `MADV_DONTNEED` did not clear a static array

**Open.** Only from a library that is loaded after `shmem_init`, through an address of `madvise` that was copied before,
from a library's `syscall`, or from assembly code. The expected
failure is `known.shmem-madvise-does-not-clear-statics`.

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed.** The call succeeded, and the array kept its contents instead of reading as zeros.

**Cause.** The variables lie in a shared mapping, so that the engine and the node's other PEs reach them. There the
call drops only the page tables.

**Fix.** `shmem_init` redirects the references to `madvise` of all that is loaded, and the executable's to `syscall`. The C
library's function still runs first, so the hooks of MPI libraries see the call. The pages are then removed from the heap's file,
and initialized ones are read from the executable again. The last also holds in a forked child, where they had read as zeros.
If that cannot be done, as without `/proc` or for initialized pages that are write-protected, the call fails with `EINVAL`.

**Tried and failed.** In thought only. An exported `madvise` would reach libraries that are loaded later, but miss a program that
loads this one late, and MPI libraries may patch it in place of the C library's. A system call filter sees every call, but
outlasts `exec`. `userfaultfd` reports the call, but lets the caller go on as soon as the report is read, and so before the pages
are cleared. `mlock` would make the call fail, but only within the limit on locked memory.

**Cost.** Such a call on static variables reads the process's maps.

**Test.** `shmem.dropped_statics_get_their_first_values` and `shmem.loaded_late`.
