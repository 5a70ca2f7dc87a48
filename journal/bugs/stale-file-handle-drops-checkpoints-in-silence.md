# A stale file handle drops checkpoints in silence

**Found by** an independent tester (a model).

**How it showed.** With `ESTALE` from `fsync` and `mkdir`, 59 of 60 checkpoints missed the disk, and nothing was printed.

**Cause.** Every `ESTALE` and `ENOENT` was taken for the removal of an overtaken checkpoint by node 0, even on node 0.

**Fix.** That excuse holds only on another node, which has a newer checkpoint, and not twice in a row for one that is still wanted. A failure to write `was-whole` is printed too. Reads are tried again after `ESTALE`, as after `EIO`. `step_on_disk` gives nothing once the folder is found removed.

**Cost.** None.

**Test.** `restart.disk_room.Errors`.
