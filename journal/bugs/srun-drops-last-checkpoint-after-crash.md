# `srun` drops the last checkpoint after a crash

**Found by** an independent tester (a model).

**How it showed.** A survivor did not catch its error and died of SIGABRT. `srun` then killed the writers, before the confirmed checkpoint was on disk.

**Cause.** Only `exit` and SIGTERM waited for the writer.

**Fix.** Without `landfall run`, [a checkpoint waits for the disk](mpirun-returns-before-the-last-write-to-disk.md).

**Cost.** See there.

**Test.** `restart.disk_writers.Waits`.
