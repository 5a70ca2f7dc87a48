# A writer that was killed during `leave` lost the last checkpoint

**Found by** an independent tester (a model).

**How it showed.** Rank 0 called the new writer later than another rank. The job ended with status 0, and its last checkpoint was not on disk.

**Cause.** The new writer was already closing. It saw all ranks gone, and exited without serving rank 0's request for the folder.

**Fix.** It serves every request before it closes.

**Test.** `restart.disk_faults.Backups`.
