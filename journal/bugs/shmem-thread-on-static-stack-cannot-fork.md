# After `shmem_init`, a thread whose stack is a static array cannot fork

**Open.** The expected failure is `known.shmem-thread-on-static-stack-cannot-fork`.

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed.** The child died of `SIGSEGV` at once. The parent went on.

**Cause.** A child starts without the variables' pages, and takes its copy at the first fault. This one has no stack for that.

**Tried and failed.** In thought only. An alternate stack for the handler is not enough, since the copy is made before the fork,
and lacks the frames of the call itself. Leaving the stack shared would let both processes run on it. Making it private for the
fork would lose the wake-up of a thread that joins this one, whose futex lies in it.
