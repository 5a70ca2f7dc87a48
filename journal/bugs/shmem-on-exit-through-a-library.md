# A second thread can cut an exit handler short if `liblandfall_shmem` is linked only through another library

**Open.** It is one more form of [this bug](shmem-exit-from-other-thread-cuts-handlers-silently.md). 0.4.0 has it too.

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes.

**How it shows.** During `shmem_global_exit` a second thread calls `errx`. A handler from `on_exit` is cut short, with status 0 and no word.

**Cause.** The C library then comes first in the loader's order, so `on_exit` is not the library's, and its handlers cannot be run ahead of `exit`.

**Tried and failed.** No fix was built. Redirecting the import would miss the handlers that were added before `shmem_init`.

**Cost.** None, since nothing has changed.

**Test.** The expected failure `known.shmem-on-exit-through-a-library`.
