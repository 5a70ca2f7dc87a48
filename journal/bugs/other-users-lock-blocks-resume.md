# A user who could only read the folder kept a run from resuming

**Found by** an independent tester (a model).

**How it showed.** That user held a `flock` on the lease. The job was told that the folder is in use.

**Cause.** `flock` needs only the right to read.

**Fix.** A job also takes a write lock, and only both count. So a suspended job of 0.5.0 now looks killed, as it does where locks do not reach.

**Test.** `restart.owners.Members`.
