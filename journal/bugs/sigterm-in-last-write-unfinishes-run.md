# SIGTERM during the last write left a successful run "stopped"

**Found by** an independent tester (a model).

**How it showed.** All processes got SIGTERM while the ranks waited in `leave` for a slow disk. The status was 0, but the same line wrote the results again.

**Cause.** The writer refused the mark after any signal, however late it came.

**Fix.** It looks for a signal only when the first rank tells it of the end. It still has to look, since under `mpirun` and `srun` nobody else learns of one.

**Cost.** None.

**Test.** `restart.ends.FailingDisks`.
