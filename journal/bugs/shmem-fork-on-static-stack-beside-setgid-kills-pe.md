# A fork on a static stack killed the PE if another thread called `setgid`

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** The parent died of `SIGSEGV`.

**Cause.** glibc's signal for `setgid` cannot be blocked through glibc. Its handler ran while the child's copy stood in for the
variables, so its store to the thread's stack was lost.

**Fix.** The tracer blocks glibc's two signals until the variables are back.

**Cost.** Three more calls of `ptrace` in a traced fork. Another thread's `setgid` or `pthread_cancel` takes effect in the
forking thread only after it.

**Test.** `shmem.fork_beside_setgid`.
