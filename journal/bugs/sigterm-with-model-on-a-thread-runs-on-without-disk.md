# After SIGTERM, a model on a thread runs on without the disk

**Found by** an independent tester (a model).

**How it showed.** Under `mpirun`, the job ran on for 30 s after SIGTERM. Once it confirmed step 633, with step 20 on disk.

**Cause.** The library's handler held only the main thread. The model's thread took the shut line for a dead writer, and started another.

**Fix.** Without `landfall run`, [a checkpoint waits for the disk](mpirun-returns-before-the-last-write-to-disk.md). The library no longer handles SIGTERM. Once a thread has begun the wait at `exit`, no other can use the line.

**Cost.** See there.

**Test.** `restart.disk_writers.Terminations`.
