# A second thread cut an exit handler short if `liblandfall_shmem` was linked only through another library

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes. It is one more form of
[this bug](shmem-exit-from-other-thread-cuts-handlers-silently.md). 0.4.0 has it too.

**How it showed.** During `shmem_global_exit` a second thread called `errx`. A handler from `on_exit` was cut short, with status 0 and no word.

**Cause.** The C library then comes first in the loader's order, so `on_exit` was not the library's.

**Fix.** The [hook for new objects](load-hooks-hide-each-other.md) redirects their references to `on_exit`, before any constructor
can add a handler. A program with `-pg` has a hook of its own, and keeps the older bug. So does
[one with ThreadSanitizer](shmem-static-tsan-on-exit-runs-late.md).

**Cost.** In such a program, every object's relocations are read once more as it is loaded.

**Test.** `shmem.on_exit_through_a_library`.
