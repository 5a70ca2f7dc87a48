# With a container for each rank under MPICH, jobs side by side erased each other's timelines

**Found by** an independent tester (a model), part: the fixes to the MPI preload.

**How it showed.** The two halves of a program each formed two jobs in turn. Two files were left of four, at times one unreadable.

**Cause.** Where the launcher cannot be seen, [each rank has its own mark](timeline-of-next-container-run-is-stale.md). So
a job took the file of other ranks for an earlier run's.

**Fix.** [The writers' lock](spawned-job-destroys-parents-timeline.md) is not enough, since the other job may have ended.
The opening event now has the boot and the time since it, and a file that was opened after this program started is taken.

**Cost.** Two more fields in the opening event. By reading, a program that starts in such a container after other ranks'
job has ended can still replace that job's file.

**Test.** `fit.timeline.Records` (`test_jobs_that_share_no_launcher_beside_one_that_lives`).
