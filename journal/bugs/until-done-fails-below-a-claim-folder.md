# `until_done.sbatch` failed a finished run below a folder named `claim-...`

**Found by** an independent tester (a model).

**How it showed.** The job ended with status 2.

**Cause.** Its pattern for claims matched any part of the path.

**Fix.** It matches only a claim's own files.

**Cost.** None.

**Test.** `launch.until_done.Requeues`.
