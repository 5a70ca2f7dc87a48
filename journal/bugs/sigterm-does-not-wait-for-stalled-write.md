# Under `mpirun`, SIGTERM does not wait for a write that has stalled

**Not a loss.** It was listed as one by a developer (a model), without a test.

A checkpoint there returns once it is on disk, or once the disk has answered nothing for `--grace`, and then says that it is not on disk. A later SIGTERM ends the ranks at once.
But the writer outlives them, and finishes if the disk answers within another `--grace`. A rank that waited would gain nothing, since `mpirun` kills it a second later.
Where the scheduler kills the writer too, a disk that takes nothing cannot get the checkpoint by any means.

**Test.** `restart.disk_faults.Mpirun`.
