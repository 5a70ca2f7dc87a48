# A child that is forked on a static stack dies if another thread is in a slow call

**Until 0.5.0:**

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** The child dies of `SIGSEGV` if another thread is for over a second in a call that `ptrace` cannot interrupt.
The parent goes on.

**Cause.** All threads must stop for such a fork, and [the heartbeats cannot wait
longer](shmem-fork-on-static-stack-stops-heartbeats.md).

**Tried and failed.** In thought only. Letting the others go between tries can hang, since the forking thread holds malloc's
locks. Forking beside the slow call would lose what that writes to a variable.

**Closed.** The variables now [stay where they are](../openshmem-statics.md), so the code that caused this is gone. A fork stops no thread. The test is `shmem.a_thread_on_a_static_stack_forks`.
