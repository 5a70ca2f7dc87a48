# After a `dlopen`, a fork into a new PID namespace failed

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** `fork` gave `ENOMEM` after `unshare(CLONE_NEWPID)`.

**Cause.** The tracer of the fork became the namespace's process 1, and closed it as it ended.

**Fix.** Such a fork is not traced.

**Cost.** It has the limits of a fork without `ptrace`.

**Test.** `shmem.fork_into_pid_namespace`.
