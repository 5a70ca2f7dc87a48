# A thread that blocked SIGSEGV at times died in `shmem_init`

**Open.** Only under a debugger or Valgrind, or where `ptrace` is forbidden. The expected failure,
also for the `EFAULT`, is `known.shmem-init-crashes-thread-that-masks-signals`.

**Found by** an independent tester (a model), part: bindings.

**How it showed** A timer's handler with a full mask, or a `ppoll` loop, stored to a static and killed its PE.
A system call that wrote to a static could get `EFAULT`.

**Cause** The pages were write-protected during the move, after one look at each thread's mask.

**Fix** A child that shares the PE's memory stops all other threads with `ptrace`, and moves the pages. No
mask matters, and no system call is in progress. The old way remains where the process cannot be traced. The
call that Yama needs was not tried, since this machine has no Yama.

**Tried and failed** In thought only. glibc's unblockable signal would cut other threads' sleeps short.
`SIGSTOP` would show to the shell. `userfaultfd` cannot protect the executable's private file pages.

**Cost** A process and a millisecond for each 16 MiB of variables. `epoll_wait` in another thread may return
`EINTR`.

**Test** `shmem.statics_move_under_system_calls_and_blocked_signals`.
`shmem.statics_beside_a_thread_that_blocks_faults` now forbids `ptrace`, since the refusal that it checks is
otherwise not needed.
