# A user who could only read the folder kept a run from resuming

**Found by** an independent tester (a model).

**How it showed.** That user held a `flock` on the lease. The job was told that the folder is in use.

**Cause.** `flock` needs only the right to read.

**Fix.** A job also takes a write lock, and only both count. That first made a suspended job of 0.5.0 look killed, so under its claims the `flock` alone still counts.

**Cost.** One more lock for each claim.

**Test.** `restart.owners.Members`.
