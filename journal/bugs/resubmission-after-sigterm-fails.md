# The run after a cancelled one never started

**Found by** an independent tester (a model), part: leads.

**How it showed.** All launchers got SIGTERM, and one rank took 2 s to stop. The next run failed with "too few
launchers remember the job".

**Cause.** Its launcher 0 heard the old launcher 1, and took that for a job under way, which must not begin
again.

**Fix.** At first a leaving launcher did not count as such a job, which [lost checkpoints](rolling-restart-loses-checkpoint.md). Now the launchers of a cancelled job exit together.

**Cost.** Each launcher waits for the slowest rank.

**Test.** `restart.runs.Successors`, `test_start_after_sigterm_for_the_run_before`.
