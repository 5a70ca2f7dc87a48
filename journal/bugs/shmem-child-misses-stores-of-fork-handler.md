# A forked child lacked what an older fork handler stored to the statics

**Until 0.5.0:** Only for a handler that was registered before the library is loaded with `dlopen`, where `ptrace` cannot
be used.

**Found by** an independent tester (a model), part: clients.

**How it showed** A library that was initialized before `liblandfall_shmem` stored to a static of the executable
in its `pthread_atfork` prepare handler. The child had the value from before.

**Cause** The child's copy is taken in a prepare handler, and older ones run later.

**Fix** The library is linked with `-z initfirst`, so its handlers are the oldest, even beside those from
`.preinit_array`. It has no other constructor, and so needs no other library that early. Its handler now runs
under the locks of all others: see [the hang that this would have widened](shmem-init-hangs-beside-fork.md).

After a `dlopen` the handler starts a process that shares the PE's memory and follows the thread's system calls with `ptrace`.
At the fork itself it takes the copy again.

**Cost** After a `dlopen`, each fork takes a process and a second copy.

**Tried and failed** For `dlopen` without `ptrace`. After the last handler, `fork` takes glibc's lock on the list of streams. In a
prototype a thread held that lock, and took the copy once the forking thread waited for it. That gave a plain handler's store to
the child. But a handler that calls `fflush(NULL)` waits for the same lock, and its later stores were still missed. And one that
takes a mutex whose owner calls `fopen` hung the process, which works today.

In thought only: glibc has no call that puts a handler first. If the child took the
copy, it would race with the parent's older handlers, which also run before the library's could make the parent wait.
With a private mapping for the time of the fork, other threads would miss the puts that land meanwhile.

**Test** `shmem.a_child_has_the_stores_of_fork_handlers`. `shmem.loaded_late` covers handlers that are older than the library.

**Closed.** The variables now [stay where they are](../openshmem-statics.md), so the code that caused this is gone. `shmem.loaded_late` now forbids `ptrace`.
