# After a kill between two named jobs, landfall finished keeps saying no

**Open.** No fix has been tried.

**Found by** an independent tester (a model).

**How it shows.** The next run skips the first job and completes the second, but the command still exits with 1.

**Cause.** The first job keeps its mark `killed`, which the command counts.

**Test.** `known.finished-says-no-for-ever-after-kill-between-jobs`.
