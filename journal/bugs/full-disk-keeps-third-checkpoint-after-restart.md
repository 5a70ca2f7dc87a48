# A job that restores nothing from a full disk never makes room

**Found by** an independent tester (a model), by reading.

**How it showed.** Three whole checkpoints filled the disk. A job that went on from memory, or saved without a restore, could not make its claim, and wrote nothing.

**Cause.** Only a restore from disk told a writer without a claim which two to keep.

**Fix.** Once the job has a checkpoint in memory, the writer keeps the newest two.

**Cost.** None.

**Test.** `restart.disk_room.Errors`.
