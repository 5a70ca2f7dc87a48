# The preload cuts short the last write to disk

**Found by** an independent tester (a model).

**How it showed.** After a fault, each rank called `exit(1)` and waited for its writer. The preload's watcher ended them meanwhile, and the confirmed checkpoint was lost with the allocation.

**Cause.** The wait was an exit handler, and the watcher calls `_exit`.

**Fix.** Without `landfall run`, [a checkpoint waits for the disk](mpirun-returns-before-the-last-write-to-disk.md).

**Cost.** See there.

**Test.** `restart.disk_writers.Waits`.
