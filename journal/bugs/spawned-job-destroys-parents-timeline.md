# A job from MPI_Comm_spawn emptied its parent's timeline

**Found by** an independent tester (a model), part: the fixes to the MPI preload.

**How it showed.** Under Open MPI both jobs wrote `t.json`. The parent's earlier steps were gone, and `summary` could not
read the file.

**Cause.** A run was known by its PMIx namespace, and a spawned job has its own. So it took the live file for an earlier run's.

**Fix.** Ranks hold a lock on their file while they write it, and a locked file is taken. So is one that was opened after
such a file, which keeps those of jobs that were spawned earlier. Since a file may now become free while a job forms, a rank
first looks for its job's id in all of them, and chooses under one lock on the first.

**Cost.** The file must be readable too. A run that starts while a process of the last one still has the file open writes
`t.job2.json`. By reading, a spawned job still replaces the first file where the file system has no locks. One that is
[spawned late](late-spawned-job-erases-timeline.md) did so anywhere.

**Test.** `fit.timeline.Records` (`test_jobs_that_share_no_launcher_beside_one_that_lives`).
