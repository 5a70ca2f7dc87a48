# After a passing error at the claim, a new writer never wrote

**Found by** an independent tester (a model).

**Cause.** [An earlier fix](passing-error-at-claim-ends-restartable-job.md) went on after that error, but dropped the order to open the folder.

**Fix.** Later writers get that order too.

**Cost.** None.

**Test.** `restart.disk_faults.Claims`.
