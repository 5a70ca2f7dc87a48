# After a `dlopen`, a forked child died if the signal stack was a static array

**Found by** an independent tester (a model), part: the latest OpenSHMEM and MPI fixes.

**How it showed.** The child died of `SIGSEGV` within `fork`, once an older fork handler touched a variable.

**Cause.** The child gets its variables at the first fault, and the kernel could not write that signal's frame among them.

**Fix.** The forking thread does without such a signal stack until the fork is over.

**Cost.** One more system call in each fork, and three more with such a stack. Meanwhile the thread has no signal stack.

**Test.** `shmem.fork_with_static_signal_stack`.
