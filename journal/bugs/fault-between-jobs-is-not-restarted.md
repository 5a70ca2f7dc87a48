# A rank that dies between two jobs of a script is restarted only if the others hurry

**Open.** Ranks that have left a job, and work on through their whole grace, may be preparing the next job or writing the last
one's results. The launcher cannot tell which, and a finished job must never run again. No fix was built.
To let them work on until they join or exit would decide it, but ranks that wait for the dead one through a file or MPI do
neither, so the launcher would hang. Any bound on that wait is what `--grace` is.

**Found by** an independent tester (a model), part: operator.

**How it showed.** In `prepare && model`, a rank was killed while the model read its input, for longer than the grace. The job
failed with all restarts left.

**Test.** `known.fault-between-jobs-is-not-restarted`.
