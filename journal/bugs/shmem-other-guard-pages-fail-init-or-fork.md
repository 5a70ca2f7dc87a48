# Other kinds of guard page in a static array failed `shmem_init`, or crashed `fork`

**Found by** an independent tester (a model), part: the fixes to the MPI preload and OpenSHMEM.

**How it showed.** With a page that `munmap` or `MADV_GUARD_INSTALL` had made a guard, `shmem_init` said that it could not stop
the other threads. With one from `mprotect`, `fork` crashed once the program had closed all its descriptors.

**Cause.** The first move, and every copy without the heap's file, read all pages through the program's mapping.

**Fix.** The copy goes by the process's maps. It skips holes, and makes a protected page readable for that moment.
The maps do not show a guard from `madvise`. `MADV_POPULATE_READ` fails on one, so halving finds it. It is skipped, and installed
again after the move.

**Cost.** A hole reads as zeros afterwards, and guards no longer. A guard from `madvise` [was lost later](shmem-installed-guard-is-lost.md).

**Test.** `shmem.statics_may_have_holes_and_outlast_all_descriptors` and `shmem.statics_may_have_installed_guards`.
