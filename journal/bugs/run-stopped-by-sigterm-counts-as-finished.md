# A run that SIGTERM had stopped counted as finished

**Found by** an independent tester (a model).

**How it showed.** The next run was refused, and told to remove the folder.

**Cause.** The only record of the signal was that it was pending in node 0's writer, which may be on another machine, or not yet started.

**Fix.** That of [one-shutdown-ends-unfinished-job-with-0](one-shutdown-ends-unfinished-job-with-0.md). No refusal advises removing checkpoints any more.

**Cost.** The same.

**Test.** `restart.ends.Signals`, `test_without_a_restart_the_run_fails_and_the_same_line_goes_on` and `test_one_before_the_first_checkpoint_counts_too`.
