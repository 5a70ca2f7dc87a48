# The next run got a finished run's checkpoint

**Found by** an independent tester (a model), part: leads.

**How it showed.** The link was cut while rank 0 wrote its result. Launcher 0 exited with 0, and its machine
began the next run. Launcher 1 took that for a returning launcher, and the second run printed the first one's
answer.

**Cause.** Launcher 1 missed the success, and took silence after its own ranks' success for a reason to
restart.

**Fix.** As for [the woken node](woken-node-ends-restart-with-success.md), no restart follows without a member
that is known to have failed before leaving. A launcher that has succeeded also stays until the other members
know, or for `--startup-timeout`, so that a cut does not leave them in doubt.

**Cost.** One more exchange at the end of a job, and a wait if a member falls silent just then.

**Test.** `restart.runs.Endings`, `test_a_job_that_may_have_finished_keeps_its_checkpoint_from_the_next_run`,
and `restart.planted.silence_restarts_a_finished_job`. The simulator now has runs in turn.
