# Runs with different rendezvous ended each other

**Found by** an independent tester (a model).

**Cause.** Whoever answered at [a recalled address](trace-joins-job-of-another-rendezvous.md) counted as a launcher of this rendezvous.

**Fix.** Such a call names [the run that it is for](trace-misses-restarted-launcher.md).

**Cost.** None.

**Test.** `restart.traces.AllKilled`.
