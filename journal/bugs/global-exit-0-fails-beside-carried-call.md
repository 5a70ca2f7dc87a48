# `shmem_global_exit(0)` gives status 1 if other PEs wait in a carried MPI call

**Open.** It is what [an earlier fix](shmem-under-preload-loses-output-and-status.md) leaves. No fix was tried.

**Found by** an independent tester (a model).

**Cause.** The preload's own job sees the PE exit, and the carried call gives that to the fatal handler.

**Test.** The expected failure `known.global-exit-0-fails-beside-carried-call`.
