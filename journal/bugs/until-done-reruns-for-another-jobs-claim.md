# `until_done.sbatch` ran a finished job again and again

**Found by** an independent tester (a model).

**How it showed.** An earlier try had claimed the folder under another name. The finished job was queued until its allocations were used up. One that used subfolders ended as failed.

**Cause.** The script asked about all jobs of the folder, and only about those.

**Fix.** It asks about each job below the folder whose claims have changed in this allocation.

**Cost.** Two walks through the folder.

**Test.** `launch.until_done.Requeues`.
