# With a static ThreadSanitizer, handlers of `on_exit` ran after the destructors

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes. 0.4.0 does not have it.

**How it showed.** The program got `liblandfall_shmem` only through another library. After `shmem_global_exit`, a handler from `main`
found that library closed, and saved nothing.

**Cause.** The executable defines the sanitizer's `on_exit`, which goes straight to the C library. No import showed that, so the
[other handlers and the destructors were run first](shmem-exit-from-other-thread-cuts-handlers-silently.md).

**Fix.** If the executable defines `on_exit` and the C library comes first, `exit` runs the handlers.

**Cost.** Such a program keeps the open part of that bug, whether it calls `on_exit` or not. So does one that calls the `on_exit`
of a shared ThreadSanitizer, and links `liblandfall_shmem` only through another library.

**Test.** `shmem.on_exit_of_a_static_sanitizer`.
