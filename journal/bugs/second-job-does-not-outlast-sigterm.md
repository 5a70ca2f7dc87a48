# A second job in a process loses its last checkpoint at SIGTERM

**Found by** an independent tester (a model).

**How it showed.** Under `mpiexec`, a job did not wait for its writer if another had been open when it first used the disk.

**Cause.** The handlers of SIGTERM and `exit` knew only one line to a writer.

**Fix.** Without `landfall run`, [a checkpoint waits for the disk](mpirun-returns-before-the-last-write-to-disk.md). At `exit`, all lines are ended.

**Cost.** See there.

**Test.** `restart.disk_writers.Terminations`.
