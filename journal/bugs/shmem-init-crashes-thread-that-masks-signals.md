# A thread that blocked SIGSEGV at times died in `shmem_init`

**Until 0.5.0:** Only under a debugger or Valgrind, with the `/proc` of another PID namespace, or in a process 1 that may not
use `ptrace`.

**Found by** an independent tester (a model), part: bindings.

**How it showed** A timer's handler with a full mask, or a `ppoll` loop, stored to a static and killed its PE.
A system call that wrote to a static could get `EFAULT`.

**Cause** The pages were write-protected during the move, after one look at each thread's mask.

**Fix** A child that shares the PE's memory stops all other threads with `ptrace`, and moves the pages. No
mask matters, and no system call is in progress. The call that Yama needs was not tried, since this machine has no Yama.

Where `ptrace` is forbidden, the child sends `SIGSTOP` to each thread instead. That was first dismissed, since a shell
would see it. But the caller waits for the child in the kernel and takes no part, so the stop never completes and
`waitpid` never reports it. `SIGCONT` goes to the caller alone, which takes it before the program can. The pages are
write-protected as well, since somebody else's `SIGCONT` would let the threads run.

**Tried and failed** In thought only. A debugger takes `SIGSTOP` for the program's, and halts. glibc's unblockable signal
would cut other threads' sleeps short. `userfaultfd` cannot protect the executable's private file pages.

**Cost** A process and a millisecond for each 16 MiB of variables. `epoll_wait` in another thread may return
`EINTR`. Without `ptrace`, the PE's parent gets a `SIGCHLD`. The `SIGCONT` also
[undid suspensions](shmem-init-without-ptrace-undoes-suspension.md).

**Test** `shmem.statics_move_under_system_calls_and_blocked_signals`, the same with `untraced_`, and
`shmem.nobody_sees_the_threads_stop`. `shmem.statics_beside_a_thread_that_blocks_faults` and `shmem.unstopped_*` forbid
both ways, since the write protection that they check is otherwise not needed.

**Closed.** The variables now [stay where they are](../openshmem-statics.md), so the code that caused this is gone. `shmem_init` protects no page. The tests are `shmem.init_beside_*` and `shmem.statics_need_no_right_to_trace`.
