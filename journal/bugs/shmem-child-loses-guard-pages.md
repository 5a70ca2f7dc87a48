# A forked child's static arrays had no guard pages

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed.** After `shmem_init`, a child could read and write pages of a static array that its parent had protected.

**Cause.** The child's copy is a fresh, writable mapping.

**Fix.** The fork handler notes what `mprotect` has changed among the variables, and the child sets it again. The code that
`shmem_init` had for this no longer allocates, so both use it.

**Cost.** Each fork reads the start of the process's maps.

**Test.** `shmem.statics_may_have_guard_pages`.
