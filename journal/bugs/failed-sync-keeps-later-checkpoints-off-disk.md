# One failed sync keeps all later checkpoints off the disk

**Found by** an independent tester (a model).

**How it showed.** With room for three, a sync failed just after a record was written. No later checkpoint fitted until the next run.

**Cause.** That checkpoint did not count as one of the newest two, and was not removed either, since it had a record. A failed sync of the restored checkpoint did the same.

**Fix.** Before node 0 removes anything, it changes the folders of such a checkpoint, syncs them again, and counts it. If that fails too, the checkpoint is removed once its room is needed.

**Cost.** One more listing for each removal.

**Test.** `restart.disk_room.Errors`.
