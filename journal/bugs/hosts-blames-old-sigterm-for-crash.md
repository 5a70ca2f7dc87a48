# `--hosts` blamed an old SIGTERM for a crash

**Found by** an independent tester (a model).

**How it showed.** The spare was shut down, and all members crashed 20 s later. The command said "interrupted by SIGTERM", and exited with 143.

**Cause.** The last words of a launcher that left were taken for the job's, however old, if no other had any.

**Fix.** They count only if no host that was then lost was heard after them.

**Cost.** None.

**Test.** `restart.deputies.Causes`.
