# With both libraries and a static ThreadSanitizer, a program died before `main`

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes. 0.4.0 does not have it.

**How it showed.** An OpenSHMEM program got `SIGSEGV` if `liblandfall_mpi` was preloaded, or linked first.

**Cause.** `liblandfall_shmem` is initialized before all else, even the sanitizer. Its `_init` called the
[hook of `liblandfall_mpi`](load-hooks-hide-each-other.md), and that the sanitizer's `dl_iterate_phdr`.

**Fix.** The library is linked without `DT_INIT`. Its `_init` did nothing else, and every other object still calls the hook.

**Cost.** None.

**Test.** `shmem.a_static_sanitizer_under_the_preload`.
