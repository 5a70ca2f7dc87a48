# Blocks landed after an allocation had thrown the job's error

**Found by** an independent tester (a model).

**How it showed.** A started step waited for a slow page, and a peer was killed. `allocate_private`, or an all-to-all in place, threw `rank_died`. Then 24 to 430 kB landed.

**Cause.** A long reservation looks for the job's failure without the rank's lock, so the progress thread could be within a pass. A long reduction and a wait for a static variable did the same.

**Fix and cost.** [The same as for `abort`](blocks-land-after-abort.md).

**Test.** `CopyPaths.HaveStoppedWhenAnAllocationThrowsTheJobsError`, in `system.CopyPaths.*`.
