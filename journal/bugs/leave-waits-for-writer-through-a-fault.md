# `leave` waited for its writer through a fault

**Found by** an independent tester (a model), part: the record.

**How it showed.** A rank was paused in `leave`. Its neighbours had their error after 8.3 s, and under `mpirun` never. A crash behind a stalled writer held the error back for `--grace`.

**Cause.** That wait never looked for a fault. And a writer let no rank go until all of its ranks had ended.

**Fix.** The wait in `leave` checks the job. The end of the `Job` then waits for the last checkpoint, but for no other rank: the writer says when only those are missing.

**Cost.** None.

**Test.** `restart.disk_limits.Leaving`.
