# After `shmem_init`, a thread whose stack is a static array could not fork

**Until 0.5.0:** Only where `ptrace` cannot be used.

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed.** The child died of `SIGSEGV` at once. The parent went on.

**Cause.** A child starts without the variables' pages, and takes its copy at the first fault. This one has no stack for that.

**Fix.** [The process that traces a fork](shmem-child-misses-stores-of-fork-handler.md) stops the other threads, and lets the copy
stand in for the variables during the system call. The child inherits it. A first version hung in a stress run: when the PE was
killed, the tracer waited for a main thread whose end the kernel held back. It now dies with the thread.

**Cost.** Such a fork stops the other threads, whose `epoll_wait` may return `EINTR`.

**Test.** `shmem.a_thread_on_a_static_stack_forks`.

**Tried and failed.** In thought only, without `ptrace`. An alternate stack for the handler is not enough, since the copy is made before the fork,
and lacks the frames of the call itself. Leaving the stack shared would let both processes run on it. Making it private for the
fork would lose the wake-up of a thread that joins this one, whose futex lies in it.

**Closed.** The variables now [stay where they are](../openshmem-statics.md), so the code that caused this is gone. `shmem.a_thread_on_a_static_stack_forks` now forbids `ptrace`.
