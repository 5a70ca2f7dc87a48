# A rank that dies between two jobs of a script is restarted only if the others hurry

**Open.** Ranks that have left a job, and work on through their whole grace, may be preparing the next job or writing the last
one's results. The launcher cannot tell which, and a finished job must never run again. No fix was built.

**Found by** an independent tester (a model), part: operator.

**How it showed.** In `prepare && model`, a rank was killed while the model read its input, for longer than the grace. The job
failed with all restarts left.

**Test.** `known.fault-between-jobs-is-not-restarted`.
