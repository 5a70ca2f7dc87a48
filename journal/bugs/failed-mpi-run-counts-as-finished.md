# A run that the launcher had ended counted as finished

**Found by** an independent tester (a model).

**How it showed.** An output server crashed. The other ranks got SIGTERM, agreed to stop and left. The folder said "finished" at step 530 of 5,000.

**Cause.** The launcher told the writers only of signals that it passed on, not of its own.

**Fix.** That of [one-shutdown-ends-unfinished-job-with-0](one-shutdown-ends-unfinished-job-with-0.md), for both kinds of signal.

**Cost.** None.

**Test.** `restart.ends.Signals`, `test_so_does_one_with_which_the_launcher_ends_a_failed_run`.
