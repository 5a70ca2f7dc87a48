# A trace's old addresses led to another job

**Found by** an independent tester (a model), before that code was released.

**How it showed.** A run was killed, and one of its machines went to a job with another rendezvous. The run's next launchers failed for that job's higher count, or ended it for their own. With equal ids one joined it, and restored its state.

**Cause.** Whoever answered at a recalled address counted as a launcher of this rendezvous.

**Fix.** Such a call names [the run that it is for](trace-misses-restarted-launcher.md). With any other, both sides hang up before they compare run ids. Recalled addresses are not passed on.

**Cost.** None.

**Test.** `restart.traces.AllKilled`, `test_take_no_other_job_at_an_old_address_for_their_own`.
