# Under ThreadSanitizer, `shmem_global_exit(0)` ends with status 66

**Open.** The expected failure is `known.shmem-global-exit-fails-under-tsan`.

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** The sanitizer reports the library's thread `landfall-watch` as leaked. 0.4.0 has this too.

**Cause.** The thread returns once another has begun to end the PE, and only `shmem_finalize` joins it.

**Not tried,** for lack of time. Detaching it must not race with a `shmem_finalize` in another thread.
