# A restarted container loses its trace

**Open.** `restart.traces.AllKilled` shows it.

**Found by** an independent tester (a model).

**How it shows.** All launchers return with a new `/dev/shm` in the same boot, and begin afresh, as on 0.5.0.

**Cause.** Nothing tells that from [another container](trace-refuses-run-in-new-container.md).

**Test.** None.
