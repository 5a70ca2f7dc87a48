# Under the preload, an OpenSHMEM program lost its output and its status

**Found by** an independent tester (a model).

**How it showed.** After `shmem_global_exit(0)` or a death, PEs that computed were ended with status 1 and unflushed streams.

**Cause.** The preload's watcher ends a process after 150 ms, and OpenSHMEM's needs up to 500 ms.

**Fix.** The preload leaves a PE's end to OpenSHMEM.

**Cost.** Such a PE ends up to 350 ms later.

**Test.** `shmem.global_exit_under_the_preload`.
