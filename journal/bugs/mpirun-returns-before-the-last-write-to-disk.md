# `mpirun` returns before the last write to disk

**Found by** an independent tester (a model).

**How it showed.** After SIGTERM or a crash, Open MPI killed the waiting ranks within a second, and returned. The allocation then took the writer. Step 100 was confirmed, and the next run began at 0.

**Cause.** Only a rank could hold the job open, in a handler of SIGTERM or at `exit`. No handler outlasts SIGKILL.

**Fix.** Without `landfall run`, a checkpoint returns only once it is on disk, or the failure of the disk has been printed. The handler of SIGTERM is gone. The wait at `exit` stays, to release the folder and to kill a paused writer.

**Ruled out on paper.** Options such as `odls_base_sigkill_timeout` are the user's to set, and differ for each launcher. A rank that ignores SIGTERM is killed just as soon.

**Cost.** Under `mpirun`, `srun` or no launcher, each checkpoint takes as long as its write. With four ranks on ext4 on a busy virtual machine, the median of 11 went from 0.3 to 23 ms for 8 bytes a rank, and from 28 to 368 ms for 64 MiB. A stalled disk holds up one checkpoint for `--grace`. While the disk fails or stalls, the job goes on without it, as before.

**Test.** `restart.disk_writers.Waits`. It replaces two tests which demanded that such a job go on at once over a stalled disk.
