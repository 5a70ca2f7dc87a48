# After a lost rendezvous, a rank's stopped helper ended the job

**Found by** an independent tester (a model), part: the second batch of fixes.

**How it showed.** A job that was stepping was killed after 15 s, with "rank 1 is stopped".

**Cause.** [An earlier fix](stopped-rank-holds-launcher.md) looked at all of a rank's descendants. No release had this.

**Fix.** Once a program has joined, only it counts.

**Cost.** None.

**Test.** `launch.rendezvous.Endings` (`test_a_stopped_helper_ends_no_job_that_has_lost_the_rendezvous`).
