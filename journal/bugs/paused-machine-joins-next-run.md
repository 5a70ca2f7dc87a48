# A machine that missed the start of a run joined the next

**Found by** an independent tester (a model), part: fixes to the launcher.

**How it showed.** A machine had joined, and was frozen with its link as the last node came. The run failed. On waking, its launcher
formed a job with the next run's, with status 0. No release had this.

**Cause.** A pause no longer used up its time to join. And node 0 removed its note after any run that had started there.

**Fix.** The note outlives a failed job, and names its launchers. One of those that calls again is known to be a run behind.

**Cost.** A failed job leaves a small file.

**Test.** `network.MissedStart`.
