# `until_done.sbatch` queued a finished run again for a neighbour

**Found by** an independent tester (a model).

**How it showed.** Two batch jobs used subfolders of one folder, and the shorter ran twice.

**Cause.** The script took every new claim for its own.

**Fix.** The script no longer looks at claims. It [marks its own folder](../end-of-a-run.md), which no other run may share.

**Test.** `launch.until_done.Requeues`.
