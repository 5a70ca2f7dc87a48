# A preloaded rank whose stderr was a full pipe outlived a fault

**Found by** an independent tester (a model).

**How it showed.** The rank stayed until the reader went on.

**Cause.** The watcher blocked as it printed the cause.

**Fix.** It writes to stderr and flushes stdout only if they have room within 50 ms.

**Cost.** Such a rank loses that line, or what stdout's buffer holds.

**Test.** `test_a_full_pipe_keeps_no_rank_alive`, in each MPI's `launched.Handlers`.
