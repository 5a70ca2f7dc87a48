# A deadlock is not reported if a rank is not dumpable and has an idle thread

**Open.**

**Found by** an independent tester (a model).

**How it shows.** Ranks wait for words that nobody sets, each beside a thread that waits on a condition variable. They are not root, and their program has mode 711. The job hangs.

**Cause.** A thread's `syscall` file tells a wait for another thread from one that can end by itself. In such a process that file belongs to root.

**Not built.** The files that stay readable do not show whether a wait has a timeout, or is in shared memory. A guess from them would end healthy jobs.
Making the process dumpable for the look would open its memory against the wish of its owner.
A signal would show the thread's registers to a handler, but would also end its `poll` or `sleep` with `EINTR`, in every sound program that waits for long.

**Test.** `known.undumpable-rank-hides-deadlock`.
